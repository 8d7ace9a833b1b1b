# Bugs about copies

- **A copy was deleted on the log's word alone.** The log said that two others were current, but they were [down](last-copy-deleted-while-its-successors-were-down.md), [dead](dead-disk-let-the-last-copy-go.md) or [had a bad block](spare-deleted-with-the-last-good-block.md). A replacement must be read before its source goes.
- **A stale copy was treated as worthless.** It can hold the last good version of a block, and a resync [overwrote it](resync-destroyed-what-it-could-not-prove.md).
- **Evidence lived only in memory.** Floors, proofs and kept files were forgotten at a [restart](floors-lost-at-a-managers-restart.md), a change of leader or a change of primary.
- **A server's name stood for its disk.** One server can start on an [empty](empty-start-forgot-a-set-aside-copy.md), old or mended disk, in any order.
- **Alive was taken for able.** A copy that answered pings [took over](hung-copy-took-over.md) with a hung or full disk.
- **A wait began again.** A reboot loop or a new leader [put a rebuild off for ever](rebuild-never-started.md).
- **One stuck request held the rest.** Reads of sound blocks queued behind [one read](one-stuck-read.md), or one write to a bad block.

## Entries

<!-- generated: titles -->
- [A resync that had only begun cost a copy every snapshot](a-begun-resync-lost-every-snapshot.md)
- [A catch-up point erased the next log's beginning](a-catch-up-point-erased-the-next-logs-beginning.md)
- [A parent's bad block failed in a clone that had overwritten it](a-clone-read-what-it-had-overwritten.md)
- [A deferred drop outlived its holder's disk](a-deferred-drop-outlived-its-holders-disk.md)
- [A deferred drop skipped a meeting that it needed](a-deferred-drop-skipped-a-meeting.md)
- [A deputy that turned up deleted its log](a-deputy-that-turned-up-deleted-its-log.md)
- [Two of a deputy's rules took a queue for a fault](a-deputy-under-full-ports.md)
- [A deputy's right disk was never asked again](a-deputys-right-disk-was-never-asked-again.md)
- [A dismissed deputy deleted the last good copy of a block](a-dismissed-deputy-deleted-the-last-good-block.md)
- [A drain outran a verdict](a-drain-outran-a-verdict.md)
- [A deputy with a full or read-only disk gave no relief](a-failing-deputy-gave-no-relief.md)
- [A fenced gateway stopped all evening out](a-fenced-gateway-stopped-all-evening-out.md)
- [A finished move ended a deputy's term](a-finished-move-ended-a-deputys-term.md)
- [A full copy never reached the trims in its log](a-full-copy-never-reached-the-trims-in-its-log.md)
- [A full server was named only after a timer](a-full-server-was-named-late.md)
- [A gateway that was behind its client served the data that had been replaced](a-gateway-behind-its-client-served-old-data.md)
- [A half-filled clone read zeros where a trim had been overwritten](a-half-filled-clone-showed-a-trim-for-a-later-write.md)
- [An accepted half-filled copy showed a deleted snapshot](a-half-filled-copy-showed-a-deleted-snapshot.md)
- [`accept-loss` gave up writes that a log had, once a refill had begun](a-half-refilled-copy-took-no-log.md)
- [A hedge read the disk ahead of a replay](a-hedge-read-the-disk-ahead-of-a-replay.md)
- [A hiccup and then one death stopped a unit](a-hiccup-and-a-death-stopped-a-unit.md)
- [A hiccup and a deputy's death left one disk](a-hiccup-and-a-deputys-death-left-one-disk.md)
- [A hiccup wasted a move](a-hiccup-wasted-a-move.md)
- [A hole passed for a proven block, and zeros replaced sound data](a-hole-passed-for-a-proven-block.md)
- [A primary whose disk had hung could not take the next log](a-hung-disk-cost-its-copy-the-next-log.md)
- [A write of a unit's last sector zeroed the rest of a clone's block](a-last-sector-zeroed-a-clones-block.md)
- [A late ping cost a unit its deputy](a-late-ping-cost-a-unit-its-deputy.md)
- [A manager that was behind the log dropped floors](a-manager-that-was-behind-dropped-floors.md)
- [A merge hid a block from a closed log](a-merge-hid-a-block-from-a-closed-log.md)
- [A copy that had just been counted kept no tail](a-new-secondary-kept-no-tail.md)
- [A page of a deputy's log did not fit into one answer](a-page-of-a-deputys-log-did-not-fit.md)
- [A page outlasts its wait](a-page-outlasts-its-wait.md)
- [A pair that was put back with its memory confirmed its own reads](a-pair-confirmed-its-own-old-reads.md)
- [A primary stored a write that its secondary held back](a-primary-stored-what-its-secondary-held-back.md)
- [A quorum's outage passed for one slow answer](a-quorums-outage-passed-for-a-slow-answer.md)
- [A read of a mended block missed its turn](a-read-of-a-mended-block-missed-its-turn.md)
- [A rebuild waited for a cooldown after its target died](a-rebuild-waited-after-its-target-died.md)
- [A refill made a closed log useless](a-refill-made-a-closed-log-useless.md)
- [A refill made the deputy's log useless](a-refill-made-the-deputys-log-useless.md)
- [A copy that relieved just after its refill began its log too late](a-refilled-copy-had-no-tail.md)
- [A relief waited for unreadable entries that its copy had](a-relief-waited-for-entries-that-it-had.md)
- [A relief without a leader stopped a unit](a-relief-without-a-leader-stopped-a-unit.md)
- [A replay landed on an older disk than the one that had shown its head](a-replay-landed-on-an-older-disk.md)
- [A restart before a relief lost the next log's beginning](a-restart-before-a-relief-lost-the-next-logs-beginning.md)
- [A restarted primary forked its dropped copy](a-restarted-primary-forked-its-dropped-copy.md)
- [A resync or a rebuild deleted the last good version of a merged block](a-resync-deleted-a-block-that-a-merge-had-moved.md)
- [A returning copy gave up a sound log](a-returning-copy-gave-up-a-sound-log.md)
- [A salvage passed over writes that a refilled chunk did not show](a-salvage-trusted-a-refilled-chunk.md)
- [A second relief failed after a power cut](a-second-relief-failed-after-a-power-cut.md)
- [A secondary asked to lead during a raise, and its unit stopped](a-secondary-asked-to-lead-in-a-raise.md)
- [A sector write failed behind the write that mended its block](a-sector-write-failed-behind-the-write-that-mended-its-block.md)
- [A volume's short last block, once lost, could never be written](a-short-last-block-could-never-be-written.md)
- [A spare was refused for a closed log](a-spare-was-refused-for-a-closed-log.md)
- [A successor's receipt stopped a sound copy](a-successors-receipt-stopped-a-sound-copy.md)
- [A sweep freed the next log's beginning](a-sweep-freed-the-next-logs-beginning.md)
- [A deputy passed for a second disk during a refill](a-useless-deputy-passed-for-a-second-disk.md)
- [A write hid that its copies were reverted with their memory](a-write-hid-a-revert.md)
- [An absence was counted after the server had caught up](absence-counted-after-catching-up.md)
- [A manager that was away hid a write](absent-manager-hid-a-write.md)
- [`accept-loss` beat a relief](accept-loss-beat-a-relief.md)
- [`accept-loss` ignored a closed log](accept-loss-ignored-a-closed-log.md)
- [`accept-loss --volume` was refused while the server was offered for another volume](accept-loss-of-one-volume-was-refused.md)
- [A copy was accepted as whole just as its resync began](accept-loss-raced-a-resync.md)
- [`accept-loss` spoke of copies set aside when there were none](accept-loss-spoke-of-copies-set-aside.md)
- [`accept-loss` on another disk gave zeros for lost data](accepted-disk-gave-zeros.md)
- [An accepted loss left its clients connected](accepted-loss-left-clients-connected.md)
- [The runbook's advice could discard only copies](advice-to-empty-a-disk.md)
- [The `accept-loss` that `status` printed also took empty copies](advised-acceptance-took-empty-copies.md)
- [The earlier of a unit's two losses was never compared](an-earlier-loss-was-never-compared.md)
- [A unit that was empty when its copy crashed was never relieved](an-empty-unit-was-never-relieved.md)
- [An evacuated server stopped a later rebuild in its rack](an-evacuated-server-stopped-a-later-rebuild.md)
- [An idle server went on doing without managers that were prompt again](an-idle-server-went-on-skipping-the-managers.md)
- [A disk from just before a snapshot was trusted](an-old-disk-lost-a-snapshot.md)
- [An only copy on an old disk was accepted without its deputy's log](an-old-disk-took-no-log.md)
- [A disk from before two rollbacks brought the discarded data back](an-old-disk-undid-a-rollback.md)
- [An only copy that missed `upgrade finish` served beside its clone](an-only-copy-missed-the-end-of-an-upgrade.md)
- [An unapplied change of managers stopped only copies](an-unapplied-change-of-managers-stopped-only-copies.md)
- [Another disk's copy was taken for the one that was set aside](another-disks-copy-taken-for-the-one-set-aside.md)
- [A rack's approval outlived the removal of its servers](approval-outlived-a-removed-server.md)
- [A bad block gave `EIO` at once while its other copy was away for a moment](bad-block-failed-while-its-partner-was-away.md)
- [A bad block was not taken from a slow server that had it](bad-block-from-a-slow-copy.md)
- [A bad block was never fetched from a copy that was set aside](bad-block-in-a-set-aside-copy.md)
- [Both copies lost a sector of checksums, and an old copy could not help](both-copies-lost-a-sector-of-checksums.md)
- [Brief delays cost third copies](brief-delays-cost-third-copies.md)
- [One brief restart called off `disk-lost`](brief-restart-called-off-disk-lost.md)
- [A busy primary kept a hung secondary](busy-primary-kept-a-hung-secondary.md)
- [The command to change back rolled a live namesake back](change-back-hit-a-live-namesake.md)
- [Changing back turned grown bytes into errors](changing-back-lost-grown-bytes.md)
- [The runbook's way to change back after a comparison lost writes](changing-back-lost-writes.md)
- [Checks of chunks took a resync's budget](checks-took-a-resyncs-budget.md)
- [A server's clone passed for a reboot](clone-passed-for-a-reboot.md)
- [Closed logs had no duty](closed-logs-had-no-duty.md)
- [A copy with no catalog showed that its unit had not moved](copy-with-no-catalog-vouched-for-its-unit.md)
- [A move to a server with a bad port held up a sound unit's writers](crawling-target-held-writers.md)
- [A primary whose disk had died let the last copy be deleted](dead-disk-let-the-last-copy-go.md)
- [After `disk-lost`, old data was served even once the partner was back](disk-lost-served-old-data-for-good.md)
- [A drain advised discarding a copy that had not been given up](drain-advised-discarding-an-unrelated-copy.md)
- [After `give-up`, a drain waited for ever for a copy that was set aside](drain-waited-for-a-set-aside-copy.md)
- [A server with copies set aside was called drained](drained-with-a-copy-set-aside.md)
- [A server that had long been dead held back its neighbour's rebuild](emptied-server-held-back-a-rebuild.md)
- [One start on an empty disk erased a set-aside only copy](empty-start-forgot-a-set-aside-copy.md)
- [Ended logs kept a deputy full](ended-logs-kept-a-deputy-full.md)
- [A first look for shared blocks counted though it had failed](failed-first-lap-missed-shared-blocks.md)
- [Flattening and rollback could lose data](flattening-and-rollback.md)
- [A flattening freed the parent that had a block's last copy](flattening-freed-a-blocks-last-copy.md)
- [A manager forgot at a restart the writes that only it had heard of](floors-lost-at-a-managers-restart.md)
- [Four shards in one rack waited for the cooldown](four-shards-in-a-rack-waited-for-the-cooldown.md)
- [A copy that had just fallen behind inherited another's stall](fresh-copy-inherited-a-stall.md)
- [With no leader, a full secondary stopped every unit of the pair](full-secondary-blocked-the-connection.md)
- [With no leader, a full secondary stopped reads](full-secondary-stopped-reads.md)
- [A full secondary took over, and could not serve](full-secondary-took-over.md)
- [A slow server with a full file system stayed slow](full-slow-server-stayed-slow.md)
- [`give-up` deleted the last readable copy of a block](give-up-deleted-a-readable-block.md)
- [A disk that a restore gave up was erased when it returned](given-up-disk-erased-on-return.md)
- [A new primary waited 3 s for a process that had ended](handover-from-a-restarted-server.md)
- [A returning server's last copy was overwritten before it could be set aside](healed-servers-copy-overwritten.md)
- [A copy with a hung disk could take over](hung-copy-took-over.md)
- [A hung disk counted as a shard, and stalled the repair of others](hung-disk-counted-as-a-shard.md)
- [A new primary with a hung disk could have the old one dropped](hung-successor-had-the-old-primary-dropped.md)
- [An idle server with a hung disk failed reads once its partner was dead](hung-survivor-fails-reads.md)
- [An idle server with a hung disk was approved as the only copy](idle-hung-disk-went-on-alone.md)
- [Idle units needed the managers for a minute](idle-units-needed-the-managers-for-a-minute.md)
- [Idle units went on alone late](idle-units-went-alone-late.md)
- [`accept-loss` called an incomplete unit's copy whole](incomplete-copy-was-called-whole.md)
- [A server joined before a returned manager's floors were read](join-came-before-a-managers-floors.md)
- [A resync that had many blocks to keep never ended](keeping-blocks-began-again-for-ever.md)
- [A kept copy took the room that its unit's second copy needed](kept-copy-takes-the-room.md)
- [A kept copy that was whole was set aside as incomplete](kept-copy-was-taken-for-incomplete.md)
- [A `kept-*` file was deleted during a look at the other history](kept-file-deleted-during-a-comparison.md)
- [A trashed volume's `kept-*` file looked like its namesake's](kept-file-of-a-namesake.md)
- [A large write over a bad block got EIO at a full gateway](large-write-over-a-bad-block-at-a-full-gateway.md)
- [A returning server deleted the last copy while both current ones were down](last-copy-deleted-while-its-successors-were-down.md)
- [Old progress restarted a stalled copy's wait](late-progress-restarts-a-stall.md)
- [The log lacked more than a server's last 2 s of writes](log-fell-behind-the-writes.md)
- [A write that its primary had lost was taken from the learner, and served](lost-write-was-proven-on-a-learner.md)
- [A workstation's made-up receipt stopped a unit](made-up-receipt-stopped-a-unit.md)
- [`maintenance on` took four shards of an archive that was being encoded](maintenance-ignored-an-encoding-archive.md)
- [A mended disk was erased at its second start](mended-disk-erased-at-its-second-start.md)
- [A mended disk was wiped by the empty copy that was accepted in its place](mended-disk-refilled-from-its-replacement.md)
- [A move did not end after its target's port was mended](mended-target-stayed-too-narrow.md)
- [A move could raise the floor above the copy that stays](move-raised-the-floor-too-far.md)
- [A new leader let a dead server with `kept-*` files be removed without a question](new-leader-forgot-kept-files.md)
- [No snapshot could be taken while a deleted one was merged](no-snapshot-beside-a-merge.md)
- [`status` gave no way back to a disk that had been declared lost](no-way-back-to-a-declared-disk.md)
- [A receipt that was 32 terms old passed unweighed](old-receipts-passed-unweighed.md)
- [One stuck read stopped a whole server](one-stuck-read.md)
- [One stuck write stopped its unit](one-stuck-write.md)
- [An only copy lost a sector of checksums, and its source could not help](only-copy-lost-a-sector-of-checksums.md)
- [A drain can move an only copy while its partner is catching up](only-copy-moved-beside-its-resync.md)
- [A copy whose clock was stopped lost the wait that it had inherited](paused-copy-lost-its-inherited-wait.md)
- [A primary that was put back alone, with its memory, served old data](primary-put-back-alone.md)
- [A server that was put back with its memory served old data](put-back-with-its-memory.md)
- [A raised copy rate left the resyncs asleep](raised-rate-left-resyncs-asleep.md)
- [Reads of bad blocks through attach hold up sound reads](reads-of-bad-blocks-through-attach-hold-up-sound-reads.md)
- [Realigning filled a server, and its units stayed on one copy](realigning-filled-a-server.md)
- [A realigned half-filled copy showed a snapshot's blocks](realigning-showed-a-snapshots-blocks.md)
- [A rebuild forgot what proves a stale copy's block](rebuild-forgot-what-proves-a-stale-block.md)
- [A reboot loop, or changes of leader, put a rebuild off for ever](rebuild-never-started.md)
- [A rebuild overwrote the source that had the only good blocks](rebuild-overwrote-its-source.md)
- [A rebuild that had begun waited again under a new leader](rebuild-waited-again-after-a-new-leader.md)
- [A rebuild waits for moves that already run](rebuild-waits-for-running-moves.md)
- [`volume recover` gave zeros for units that only a given-up server had](recovered-units-read-as-zeros.md)
- [`node remove` did not know of a kept file that was never reported](removal-misses-an-unreported-kept-file.md)
- [`node remove` let a server go before what was given up on it had been saved](removal-outran-give-up.md)
- [`node remove` gave up a set-aside only copy without asking](remove-gave-up-a-set-aside-copy.md)
- [`node remove` said nothing of a server's kept files](remove-overlooked-kept-files.md)
- [`remove` took the server with the last copy, and `status` did not name it](remove-took-a-replaced-last-copy.md)
- [A removed server's right disk stopped nothing](removed-servers-right-disk.md)
- [A returning server deleted a block that `status` listed as missing](replaced-copy-had-a-missing-block.md)
- [A returning server deleted the last good copy of a block that nobody had missed](replaced-copy-had-the-last-good-block.md)
- [Restarted managers forgot the last writes](restarted-managers-forgot-the-last-writes.md)
- [A resync behind a crawling link sometimes began again at its seal](resync-began-again-at-its-seal.md)
- [A resync destroyed readable blocks that it could not prove to be up to date](resync-destroyed-what-it-could-not-prove.md)
- [A resync filled the disk before it sent the trims](resync-filled-the-disk.md)
- [A resync overwrote sound blocks whose checksums were bad on the primary](resync-overwrote-blocks-with-bad-checksums.md)
- [A resync waited out only its first read errors](resync-spent-its-retries-once.md)
- [A clone's returned disk could not read its parent after a flattening](returned-copy-of-a-flattened-clone.md)
- [A copy that returned from a cut tried to relieve a sound primary](returning-copy-blamed-its-primary.md)
- [A leader never asked a manager that returned for its floors](returning-managers-floors-were-not-asked-for.md)
- [The right disk was refilled with old data](right-disk-was-refilled.md)
- [Rot in a deputy's log looked like a torn end](rot-that-looked-like-a-torn-end.md)
- [An archive of scattered data filled three servers, and never ended](scattered-archive-filled-servers.md)
- [A second `disk-lost` let `remove` forget a copy that might be the only one](second-disk-lost-forgot-a-copy.md)
- [A secondary that took the lead had nothing to prove a source's blocks with](secondary-got-no-proofs.md)
- [Sector writes behind a failed one stopped the unit](sector-writes-behind-a-failed-one-stopped-the-unit.md)
- [Sector writes that began in an outage stopped the unit](sector-writes-that-began-in-an-outage-stopped-the-unit.md)
- [Writes to part of a bad block stopped their unit's other writes](sector-writes-to-a-bad-block-stopped-the-unit.md)
- [Short terms put a stalled copy's rebuild off](short-terms-put-a-rebuild-off.md)
- [Disks that were slow alike dropped each other at every rejoin](slow-disks-dropped-each-other-at-every-rejoin.md)
- [Slow disks failed requests under a short deadline](slow-disks-short-deadline.md)
- [Slow managers, or a missed owner, let reverted copies serve](slow-managers-let-reverted-copies-serve.md)
- [Managers that were slow, but never late, were awaited at every write](slow-managers-were-awaited-at-every-write.md)
- [Small tails passed their share of memory](small-tails-passed-their-share-of-memory.md)
- [Small units in the trash filled the line for the copy budget](small-trash-filled-the-budgets-line.md)
- [A spare was deleted while it had the last good block](spare-deleted-with-the-last-good-block.md)
- [A restore served a stale copy whose partner was given up](stale-copy-after-giving-a-server-up.md)
- [`status` offered the copy of a server that never had the unit](stand-in-was-said-to-have-a-copy.md)
- [Reads of a bad block waited two minutes at a full gateway](stand-ins-keep-reads-of-a-bad-block-looping.md)
- [`status` asked for a server that was up](status-hid-a-set-aside-obstacle.md)
- [Steady trims stopped the deletion of the newest snapshot](steady-trims-stopped-a-deletion.md)
- [A primary with one stuck write refused everything](stuck-primary-refused-everything.md)
- [A healthy spare server was never given a lost shard](surplus-kept-a-lost-shard-from-its-place.md)
- [A swap left the only copy on the server that it was to relieve](swap-left-the-only-copy-behind.md)
- [A gateway that missed `use-aside` let an open client read on](swap-that-a-gateway-missed.md)
- [The relief of many units never ended](the-relief-of-many-units-never-ended.md)
- [The runbook compared half of a loss at a time](the-runbook-compared-half-a-loss.md)
- [The runbook discarded copies that nobody had compared](the-runbook-discarded-uncompared-copies.md)
- [A third copy was dropped again as it returned](third-copy-was-dropped-as-it-returned.md)
- [The trash went first where a link set the pace](trash-filled-the-line-for-room.md)
- [The trash was refilled as early as volumes in use](trash-was-refilled-first.md)
- [A trim landed twice across a failover](trim-lands-twice.md)
- [Two drains forgot what proves a stale copy's block](two-drains-forgot-a-proof.md)
- [Two more ways round the guard of a deputy's log](two-more-ways-round-the-guard-of-a-log.md)
- [Two of three servers were lost before the third could go on alone](two-of-three-were-lost-too-soon.md)
- [Two salvages that ended too soon](two-salvages-that-ended-too-soon.md)
- [An unaligned write could not replace a bad block](unaligned-write-over-a-bad-block.md)
- [With no leader, a copy that the log did not count stopped its unit](uncounted-copy-stopped-its-unit.md)
- [Units went on with no deputy, though one was fit](units-went-on-with-no-deputy.md)
- [The upgrade stopped units for a server that had returned long before](upgrade-stopped-units-for-an-old-return.md)
- [Comparing a set-aside copy deleted a locked, cloned snapshot everywhere](use-aside-deleted-a-locked-snapshot.md)
- [`use-aside` destroyed one of the two copies that served, and released their sources](use-aside-kept-one-of-two-copies.md)
- [`use-aside` carried out an old rollback on a disk that had turned up](use-aside-rolled-back-a-returned-disk.md)
- [One read of a bad block made its unit count as unavailable](waiting-read-counted-its-unit-unavailable.md)
- [The waits for several late writes added up](waits-for-late-writes-added-up.md)
- [A whole copy was marked incomplete for a loss that another history had accepted](whole-copy-was-called-incomplete.md)
- [Writers outran a drain or a resync for ever](writers-outran-a-copy.md)
- [After `disk-lost`, the wrong copies were weighed](wrong-copies-weighed-after-disk-lost.md)
<!-- end -->
