# Bugs about links

- **A small probe proved too little.** It crosses a path that [drops large packets](small-probes-hide-a-clean-route.md) or [loses many](lossy-detours-hide-a-clean-route.md), and such a path then wins the search.
- **A node's own pause was blamed on others.** Time in which a process did not run [used up deadlines](paused-gateway-uses-up-a-deadline.md), and [counted as loss](paused-process-counted-as-lossy.md).
- **Half dead is worse than dead.** A [lossy rack](lossy-rack.md) or [copy](lossy-stale-copy-holds-up-its-unit.md) answers often enough to be waited for.
- **Old evidence was taken for new.** A late message made a dead server ["reached again"](dead-server-reached-again.md).

## Entries

<!-- generated: titles -->
- [A gateway that had missed a move found no route without the managers](a-gateway-that-missed-a-move.md)
- [A higher count replaced the proof that a process was put back](a-higher-count-hid-a-snapshot.md)
- [A lossy rack passed for one behind a queue](a-lossy-rack-passed-for-a-queue.md)
- [A paused server was not given up in a sparse network](a-paused-server-in-a-sparse-network.md)
- [A replayed processor repeated keys](a-replayed-processor-repeated-keys.md)
- [Under heavy loss, each repeat of a read waited for a new quorum](a-resent-read-waited-for-a-new-quorum.md)
- [A reset threw kept receipts away](a-reset-threw-kept-receipts-away.md)
- [A roll of the managers stalled writes for 200 ms](a-roll-of-the-managers-stalled-writes.md)
- [A sample within one rack hid a bad row](a-sample-within-one-rack.md)
- [A server that got no large packet had a healthy primary dropped](a-server-without-large-packets-won-a-race.md)
- [A table of descriptors grew, and whole processes stood still](a-table-of-descriptors-grew.md)
- [`attach` stayed at a lossy gateway](attach-stayed-at-a-lossy-gateway.md)
- [A rack that flapped briefly got verdicts on single links](brief-flaps-get-link-verdicts.md)
- [Changes of route put off a deadline](changes-of-route-put-off-a-deadline.md)
- [Gateways that were cut off sent initiators to each other](cut-off-gateways-redirected-to-each-other.md)
- [A server that had just restarted was dropped as lossy](dead-process-counted-as-lossy.md)
- [A dead rack with an empty server was rebuilt without approval](dead-rack-with-an-empty-server.md)
- [`status` said that a dead server had just been heard from](dead-server-just-heard-from.md)
- [A server that was cut off for good was "reached again"](dead-server-reached-again.md)
- [A deaf server passed for one with a full port](deaf-server-passed-for-a-full-port.md)
- [A detour's secret outlasted its certificate](detours-secret-outlasted-its-certificate.md)
- [`flatten` gave up beside sound gateways](flatten-gave-up-beside-sound-gateways.md)
- [A forwarded request earned its neighbours a whole deadline](forwarded-request-earned-a-whole-deadline.md)
- [A full connection held up the detour that would have emptied it](full-connection-blocks-its-detour.md)
- [A write that was held for the log spent its deadline](held-write-spent-its-deadline.md)
- [Hiccups put off the ping that finds a cut](hiccups-put-off-the-ping-that-finds-a-cut.md)
- [The last gateway was fenced beside a drained one](last-gateway-was-fenced-beside-a-drained-one.md)
- [Lossy detours hid a clean route](lossy-detours-hide-a-clean-route.md)
- [An only copy behind a lossy port answered nothing](lossy-only-copy-answered-nothing.md)
- [A rack that lost most of its packets did more harm than a dead one](lossy-rack.md)
- [A resync from a very lossy server does not end](lossy-source-ends-no-resync.md)
- [A stale copy behind a lossy link holds up its unit](lossy-stale-copy-holds-up-its-unit.md)
- [A move to a lossy server holds up its unit](lossy-target-holds-up-its-unit.md)
- [A relay's new address stranded a gateway](moved-relay-stranded-a-gateway.md)
- [A process that was put back used nonces again](nonces-repeated-after-a-snapshot.md)
- [Requests hung where only huge packets were dropped](only-huge-packets-dropped.md)
- [The only working gateway was fenced](only-working-gateway-was-fenced.md)
- [A paused gateway hung up on healthy clients](paused-gateway-drops-clients.md)
- [A gateway's own pause used up a first write's deadline](paused-gateway-uses-up-a-deadline.md)
- [A server that had been paused was dropped as lossy](paused-process-counted-as-lossy.md)
- [A ping in flight caused a needless detour](ping-in-flight-caused-a-detour.md)
- [A probe of a peer that was down began a search](probe-of-a-down-peer-began-a-search.md)
- [A quick flap once went unnoticed in a test](quick-flap-once-unnoticed.md)
- [A gateway's search ended with its turn](search-ended-with-a-turn.md)
- [`status` took small packets for a route](small-packets-passed-for-a-route.md)
- [Paths that dropped only large packets won every search](small-probes-hide-a-clean-route.md)
- [A socket without counters held back every probe](socket-without-counters-held-every-probe.md)
- [Two stalled servers were never rebuilt](stalled-servers-use-up-the-brake.md)
- [A stopping gateway answered `EIO`](stopping-gateway-errors.md)
- [A survey's answer began a search again](survey-restarted-a-search.md)
- [A sweep's probe was lost behind a visit](sweep-was-lost-behind-a-visit.md)
- [The leader's own look put off a verdict](the-leaders-look-put-off-a-verdict.md)
- [One credential could hold any number of links](unlimited-links.md)
<!-- end -->
