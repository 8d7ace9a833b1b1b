# Bugs about overload

- **Late was taken for lost.** A time-out sent the same bytes again into the queue that had caused it ([ports stayed full](narrow-server-ports-stay-full.md), [`attach` fed itself](attach-overload.md)), or [dropped a healthy copy](overload-drops-healthy-copies.md).
- **The cure added load.** [Padded probes](padded-probes-filled-a-narrow-port.md) and [searches](starved-fleet.md) cost most when the node can least afford them.
- **A waiting request kept its room.** Requests with no route [held the memory](large-requests-wait-for-stuck-ones.md) or the window that healthy ones needed.
- **A bound was for each peer, and not for all.** Memory then grew with the number of [gateways](server-memory-under-many-gateways.md) or [workstations](gateway-memory-and-workstations.md).
- **Heartbeats queued behind data,** so a [live owner was fenced](fast-reads-filled-the-heartbeats-lane.md).

## Entries

<!-- generated: titles -->
- [A clone's error came at twice the deadline](a-clone-had-two-deadlines.md)
- [A clone's own blocks waited for its parent](a-clone-waited-for-its-parent.md)
- [A deep queue cost QEMU its iSCSI session](a-closed-window-cost-the-session.md)
- [A gateway took three times the memory of its requests](a-gateway-took-three-times-its-requests.md)
- [A healed cut passed for a queue](a-healed-cut-passed-for-a-queue.md)
- [A late follower is sent its entries again](a-late-follower-is-sent-its-entries-again.md)
- [A read in a queue that moved was hedged](a-moving-queue-was-hedged.md)
- [One narrow server passed for a gateway's narrow port](a-narrow-server-passed-for-a-slow-gateway.md)
- [A needless race cost an owner its rounds](a-needless-race-cost-an-owner-its-rounds.md)
- [A queue on the way in had no length until it had passed](a-queue-on-the-way-in.md)
- [A return through the log had its server evacuated](a-return-had-its-server-evacuated.md)
- [A slow return through the log gets no verdict](a-slow-return-gets-no-verdict.md)
- [A small writer starved a large one of disks with slow flushes](a-small-writer-starved-a-large-one.md)
- [A spare gateway could not win its race on busy machines](a-spare-could-not-win-on-busy-machines.md)
- [A starved node, and a flood's first moment](a-starved-node-and-a-floods-start.md)
- [A sudden queue passed for loss](a-sudden-queue-passed-for-loss.md)
- [A trial for another gateway passed for the clients' load](a-trial-for-another-gateway-passed-for-load.md)
- [A server that woke ran a race for nothing](a-woken-server-raced-for-nothing.md)
- [A healthy server is marked down when all ports narrow at once](all-ports-narrow-at-once.md)
- [Overload through attach fed itself](attach-overload.md)
- [Through attach, reads of a bad block held up sound ones](bad-reads-kept-attachs-room.md)
- [A coarse window stalled reads](coarse-window-stalled-reads.md)
- [Copies took memory that the manual left out](copies-took-memory-that-the-manual-left-out.md)
- [The scheduler cut requests for a busy processor](cutting-for-a-busy-processor.md)
- [An owner that hung and then lost power was refused on its return](dead-owner-with-a-full-window.md)
- [A server that went deaf among full ports made clients fail](deaf-server-among-full-ports.md)
- [Deep queues collapsed a gateway](deep-queues.md)
- [A gateway's doubts fed a flood of reads](doubts-fed-a-flood.md)
- [Fast reads filled the connection for heartbeats, and a live owner was fenced](fast-reads-filled-the-heartbeats-lane.md)
- [Fenced gateways' pieces were outside a gateway's budget](fenced-gateways-and-memory.md)
- [Three floods that stay unfair](floods-that-stay-unfair.md)
- [Forged reports of use stopped a limit's other clients](forged-use-stopped-a-limits-other-clients.md)
- [A gateway's memory grew with every attach](gateway-memory-and-workstations.md)
- [A hundred capped servers kept light clients waiting for 14 s](hundred-narrow-ports.md)
- [A gateway forgot the managers' jitter while it went on](jitter-was-forgotten-while-it-went-on.md)
- [Requests with no route hold up other volumes' large ones](large-requests-wait-for-stuck-ones.md)
- [Large writes are slow beside small ones on slow disks](large-writes-beside-small-ones-on-slow-disks.md)
- [Large writes fail on evenly capped disks](large-writes-fail-on-capped-disks.md)
- [A window's last byte was held back, and then gave a proof](last-byte-of-a-window.md)
- [A limit charged for requests that were never served](limits-charged-in-advance.md)
- [Many senders passed a limit several times over](limits-forgave-debt.md)
- [Requests that waited for a limit kept the gateway's memory](limits-kept-the-memory.md)
- [Waiting for a limit was reported as harm](limits-were-called-harm.md)
- [A long queue left the only copy on a server in maintenance](long-queue-and-maintenance.md)
- [Loss anywhere put off every error](loss-passed-for-a-queue.md)
- [A narrow clean route lost to lossy detours](narrow-clean-route.md)
- [Requests behind a narrow gateway port got EIO](narrow-gateway-port.md)
- [Requests through attach got EIO when every gateway's port was narrow](narrow-gateway-ports-through-attach.md)
- [An attach never let its only, narrow gateway finish](narrow-gateway-starved-an-attach.md)
- [One narrow server starved the resyncs to others](narrow-partner-starved-resyncs.md)
- [Of two equally narrow ports, one passed for a lossy one](narrow-port-passed-for-a-lossy-one.md)
- [A narrow sound route was given up as lossy](narrow-route-was-given-up-as-lossy.md)
- [A narrow route was left before its queue was timed](narrow-route-was-left-before-it-was-timed.md)
- [A narrow clean route was left when the direct link was dead](narrow-route-with-a-dead-direct-link.md)
- [Resent writes kept servers' narrow ports full](narrow-server-ports-stay-full.md)
- [Requests for servers with narrow ports got EIO](narrow-server-ports.md)
- [A stale copy behind a narrow port failed its unit's writers](narrow-stale-copy-failed-its-writers.md)
- [A port that has just narrowed passes for a dead machine](narrowed-port-passes-for-dead.md)
- [TCP's back-off held up a plain NBD client](nbd-back-off.md)
- [A narrow gateway had the servers test each other](needless-tests-beside-a-narrow-gateway.md)
- [A change of primary failed writes that only waited](new-primary-failed-waiting-writes.md)
- [Newer requests could keep one waiting for ever](newer-requests-kept-one-waiting.md)
- [One client could use up a gateway's descriptors, or a manager's memory](one-client-used-up-descriptors.md)
- [A limited program held up its neighbour on attach's socket](one-line-for-two-programs.md)
- [One of two servers returns behind a narrow port](one-of-two-servers-returns-behind-a-narrow-port.md)
- [Overload took healthy units to one copy](overload-drops-healthy-copies.md)
- [Padded probes filled a gateway's narrow port](padded-probes-filled-a-narrow-port.md)
- [Paused managers cost a quiet fleet up to 200 ms](paused-managers-cost-a-quiet-fleet-200-ms.md)
- [Paused managers cost more than a frame](paused-managers-cost-more-than-a-frame.md)
- [A paused primary put off errors](paused-primary-put-off-errors.md)
- [Pausing routine probes does not start a starved fleet in time](pausing-probes-in-a-starved-fleet.md)
- [Pieces with no route held up a workstation's healthy ones](pieces-with-no-route-fill-a-gateway.md)
- [Posts kept a fleet's managers late](posts-kept-a-fleets-managers-late.md)
- [Probes keep a shared network full](probes-kept-a-shared-network-full.md)
- [Questions about a large volume held up the log](questions-held-up-the-log.md)
- [Requests got EIO behind a queue at a relay](queue-at-a-relay.md)
- [Reads wait behind 64 MiB of their connection's stalled writes](reads-behind-stalled-writes.md)
- [Reads of another gateway's stalled write held up the unit's other reads](rereads-at-another-gateway.md)
- [A resync got an eighth of its link beside throttled writers](resync-got-an-eighth-beside-throttled-writers.md)
- [A server that returned behind a narrow port was never examined](returning-narrow-port-was-never-examined.md)
- [Returning writers jammed the managers](returning-writers-jammed-the-managers.md)
- [A write behind a crawling link got EIO as the resync ended](sealed-writes-crowded-out-their-backlog.md)
- [Many gateways take a server past its memory](server-memory-under-many-gateways.md)
- [Short queues at one port had every link tested](short-queues-had-every-link-tested.md)
- [A client that slept with replies unread was dropped](sleeping-with-a-full-window.md)
- [Slow flushes passed for a stopped disk](slow-flushes-passed-for-a-stopped-disk.md)
- [A slow server got no verdict, or a wrong one](slow-servers-not-named.md)
- [A fleet that is short of CPU does not recover from a power cut](starved-fleet.md)
- [A starved lab missed its 30 s for recovery](starved-lab-missed-its-recovery.md)
- [On starved cores, a slow port was first called a failing link](starved-witnesses-name-no-slow-port.md)
- [Hundreds of connections of one identity swamped the gateways](swamped-by-one-identity.md)
- [A write waited for the takeover of all of a server's units](takeover-of-many-units.md)
- [The end of a loss passed for a queue](the-end-of-a-loss-passed-for-a-queue.md)
- [Large requests that lost their route held up other volumes'](the-last-pool-stood-still.md)
- [Trimming an incomplete unit flooded its primary](trim-floods-its-primary.md)
- [Long trims outgrew a connection's memory](trims-outgrow-memory.md)
- [Reads that waited for an absent copy held up sound reads](waiting-reads-filled-their-flow.md)
- [Windows starved clients among machines that hiccup](windows-starved-clients-among-hiccups.md)
- [A lost rack and a server's return make too much work](work-that-grows-with-a-fleet.md)
- [Writers outran a capped return](writers-outran-a-capped-return.md)
- [Writers waited long for a return through the log](writers-waited-long-for-a-return.md)
- [Writes that had lost their session held up a gateway's other units](writes-with-no-session-held-a-gateways-connection.md)
<!-- end -->
