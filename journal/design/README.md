# Designs

Each entry is one decision, with the options that lost. The [journal's index](../README.md) names those to read first.

## Entries

<!-- generated: titles -->
- [A catalog of edits](a-catalog-of-edits.md)
- [A cheaper cipher for large bodies](a-cheaper-cipher.md)
- [A convoy in one stream](a-convoy-in-one-stream.md)
- [A fleet against its targets](a-fleet-against-its-targets.md)
- [A fleet that kept its managers late](a-fleet-that-kept-its-managers-late.md)
- [A hundred times the seeds](a-hundred-times-the-seeds.md)
- [A kernel's word for a paused manager](a-kernels-word-for-a-paused-manager.md)
- [A kill among machines](a-kill-among-machines.md)
- [A late leader still convicts](a-late-leader-still-convicts.md)
- [A lease for pairs, built and undone](a-lease-for-pairs.md)
- [A lost rack's bystanders](a-lost-racks-bystanders.md)
- [A manual that a stranger can act on](a-manual-to-act-on.md)
- [The owners' rules have a package of their own](a-package-for-owners.md)
- [A wrong drop onto a primary that cannot write](a-primary-that-cannot-write.md)
- [An only copy asks a quorum at each read, and has no lease](a-quorum-for-each-read.md)
- [A rack at full size](a-rack-at-full-size.md)
- [A rack is given up as one](a-rack-is-given-up-as-one.md)
- [A rack's return](a-racks-return.md)
- [A restarted primary meets its dropped copy](a-restarted-primary-meets-its-dropped-copy.md)
- [`attach` races a slow gateway against its spare](a-sick-gateway.md)
- [A copy that was 16 times too slow](a-slow-copy.md)
- [A standby file server, and encrypted disks](a-standby-file-server.md)
- [A tag names one cache](a-tag-names-one-cache.md)
- [A window for an archive's upkeep](a-window-for-archives.md)
- [Accepting a loss, and restoring the managers](accepted-losses.md)
- [Groups in access lists](access-groups.md)
- [Operators' calls: race the managers, and let the log ignore repeats](admin-api.md)
- [Aiming random faults at operations](aimed-faults.md)
- [An independent tester's aim at rounds, deputies, `recover` and shedding](aiming-at-rounds-deputies-and-archives.md)
- [What a copy costs, and allocating ahead](allocating-ahead.md)
- [Deadlines allow for the longest queue](allowing-for-queues.md)
- [How fast to approve degraded writes](approval-speed.md)
- [Archives: shards that are named by their content](archives.md)
- [A read of a quiet unit is sent beside its ask](asking-beside-a-read.md)
- [`attach` on Windows and macOS](attach-on-windows-and-macos.md)
- [Backups of volumes](backup.md)
- [The baseline](baseline.md)
- [A node behind a queue is left alone](behind-a-queue.md)
- [Both disks sync a write at once](both-disks-sync-at-once.md)
- [Calls, packets and wake-ups of a small request](calls-packets-and-wake-ups.md)
- [A fault must not start other work](calm-faults.md)
- [Would a rack's loss fit?](capacity.md)
- [Cascading moves](cascading-moves.md)
- [A dropped copy catches up from the tail](catch-up-from-the-tail.md)
- [When a request goes through another gateway](changing-gateways.md)
- [Checking owners: a model, rivals and a contest](checking-owners.md)
- [Checkpoints without bursts](checkpoint-pace.md)
- [Checksums of a store that is far larger than memory](checksum-cache.md)
- [The classifier](classifier.md)
- [Clients' segments are capped](client-segments.md)
- [Clones and rollback](clones-and-rollback.md)
- [Closed logs](closed-logs.md)
- [Confirming reads](confirming-reads.md)
- [Copies take what clients leave](copies-below-clients.md)
- [What a search costs on a real network](cost-of-a-search.md)
- [What the changes since b302a5a5 cost together](cost-of-the-fixes-since-b302a5a5.md)
- [When `unavailable` is 0](counting-unavailable.md)
- [CPU for each request](cpu-per-request.md)
- [How soon a silent server is given up](deaths.md)
- [Reading a deep clone](deep-clones.md)
- [Deferred drops](deferred-drops.md)
- [The demo judges every decision, not just the verdict that it shows](demo.md)
- [Deputies on many machines](deputies-on-many-machines.md)
- [Detours: time out, then switch](detours.md)
- [Calls to the disk, and Go's monitor thread](disk-calls.md)
- [Every path, on sizes that nobody tuned to](every-path-timed.md)
- [Closing the stated limits](evidence-of-loss.md)
- [Failover amnesia](failover-amnesia.md)
- [Faster tests, with none left out](fast-tests.md)
- [Fewer rounds, and what is left of a small request](fewer-rounds.md)
- [Figures up to 599d1b62](figures-up-to-599d1b62.md)
- [Figures up to 72b691c5](figures-up-to-72b691c5.md)
- [Figures up to 95aa1a47](figures-up-to-95aa1a47.md)
- [Figures up to b302a5a5](figures-up-to-b302a5a5.md)
- [Figures up to c37613af](figures-up-to-c37613af.md)
- [Figures up to ca46262b, and the noisy runs after it](figures-up-to-ca46262b.md)
- [Detours and failover on separate machines](fleet-on-separate-machines.md)
- [A rack's loss and return in a fleet](fleet-returns.md)
- [Floors and receipts](floors-and-receipts.md)
- [A server behind a full port](full-ports.md)
- [Surviving a gateway with the system's own initiator](gateway-failover.md)
- [Gateways, not servers, call the managers](gateways-make-the-rounds.md)
- [Large work gives way](giving-way.md)
- [Going on after a power cut, with one command](going-on-after-a-power-cut.md)
- [Hedged reads](hedged-reads.md)
- [Checking hot blocks: reduce first, then search](history-checker.md)
- [Hot blocks](hot-blocks.md)
- [Idle units do not fail over](idle-units-do-not-fail-over.md)
- [Idle units take turns](idle-units.md)
- [Incidents](incidents.md)
- [The check from outside](independent-checks.md)
- [A client that has seen every write asks no manager](informed-clients.md)
- [An iSCSI target, and who an initiator is](iscsi.md)
- [Joins share a ring and a delta](joins-share-a-ring-and-a-delta.md)
- [Judging fences, releases and given-up writes exactly](judging-barriers-exactly.md)
- [The kernels test idle links](keepalives.md)
- [A body's key comes from the processor](keys-from-the-processor.md)
- [A killed or stopped server](killed-servers.md)
- [One supervisor, in two networks](lab-namespace.md)
- [Starting 523 processes on 32 cores](lab-start-up.md)
- [Large buffers, and a write's mark](large-buffers.md)
- [Large requests, and their floor](large-requests-and-their-floor.md)
- [Writes that arrive twice, or late](late-writes.md)
- [A peer that is only late gets a wait](lateness-gets-a-wait.md)
- [Lending pages to a socket](lending-pages.md)
- [Fixing bugs without stopping the cluster](level-7.md)
- [Level 8, and what became of level 6](level-8.md)
- [Level 9, and work that had been written for level 8](level-9.md)
- [Upgrades that stop nobody: a level in the log](levels.md)
- [One limit, many gateways](limits.md)
- [Link health as a pure core](link-health.md)
- [Managers with eight cores carry ten times the fleet's writes](loading-the-managers.md)
- [Finding a lone link](lone-links.md)
- [Machines with many disks](machines.md)
- [Managers that forget](manager-amnesia.md)
- [The managers hear of each write before it is acknowledged](managers-as-witnesses.md)
- [One server with every unit](many-units.md)
- [The mechanisms at b302a5a5, with their timers](mechanisms-at-b302a5a5.md)
- [A copy that has forked mends itself from the log](mending-from-the-log.md)
- [Repairing and moving shards](moving-shards.md)
- [Multipath by ALUA: a model and a plan](multipath.md)
- [Loss is called loss](naming-loss.md)
- [NBD back-pressure: two pools, and eviction only under need](nbd-back-pressure.md)
- [A primary stores a change only once its heir has it](never-fork.md)
- [One decision for a lost server](one-decision-for-a-lost-server.md)
- [Block status, one extent at a time](one-extent-at-a-time.md)
- [A restore follows one history](one-history-for-a-restore.md)
- [One process for each machine](one-process-for-each-machine.md)
- [One scheduler for a server's background work](one-scheduler-for-background-work.md)
- [One stream](one-stream.md)
- [One table of duties](one-table-of-duties.md)
- [Refusing or undoing an operator's mistakes](operator-mistakes.md)
- [A greedy client or a narrow port should hurt nobody else](overload.md)
- [Writing a large overwrite once](overwrites-once.md)
- [Who may write to a volume](owners.md)
- [The patience with the managers follows their round trips](patience-follows-round-trips.md)
- [Placing by bytes, and evening out unasked](placing-by-bytes.md)
- [The leader places copies, and the log checks them](placing-on-the-leader.md)
- [Can the tests fail? Seventeen planted bugs](planted-bugs.md)
- [Players that fill a buffer, and the table of overload](players-that-fill-a-buffer.md)
- [A read polls the gateways while the managers are late](polling-the-gateways.md)
- [Prior art](prior-art.md)
- [One budget for probes](probe-budget.md)
- [Promises that had been weakened](promises-that-had-been-weakened.md)
- [Quick drops that are undone as the copy wakes](quick-drops.md)
- [Hung disks and narrow ports, with two copies](racing-a-deputy.md)
- [Reading ahead](read-ahead.md)
- [Read errors](read-errors.md)
- [What reading found that random faults had not](reading-for-faults.md)
- [Reading round a shard](reading-round-a-shard.md)
- [Reads beside stalled writes](reads-beside-stalled-writes.md)
- [How fast a unit gets its second copy back](rebuild-pace.md)
- [The managers keep each unit's highest receipt](receipts-at-the-managers.md)
- [Receipts on the managers' disks](receipts-on-disk.md)
- [Following the recipes, and aiming at lent pages, lists of disks and full archives](recipes-bays-and-full-archives.md)
- [Releasing a volume, and changing its access](releasing-a-volume.md)
- [Relief at size](relief-at-size.md)
- [Programs remember revocations, and nobody signs them](remembering-revocations.md)
- [Renaming a volume](rename.md)
- [Repairing a block from a deputy's log](repair-from-the-deputy.md)
- [The replica protocol as a pure core](replica-core.md)
- [Keeping two copies equal](replication.md)
- [Report storms](report-storms.md)
- [Clients that return](returning-clients.md)
- [A dropped copy returns through its deputy's log](returning-through-the-log.md)
- [A server's return](returns.md)
- [Operators' roles](roles.md)
- [Room for the index](room-for-the-index.md)
- [Pruning backups that may have rotted](rot-and-pruning.md)
- [Rounds among jitter](rounds-among-jitter.md)
- [A busy fleet's rounds spare the slowest manager](rounds-spare-a-manager.md)
- [The salts of writes that no manager has heard of](salts-of-unheard-writes.md)
- [A copy that cannot take a log salvages it](salvaging-a-log.md)
- [Rebuilding a shard round a lost block](salvaging-a-shard.md)
- [Reading a range that lies in many layers](scattered-reads.md)
- [A learner is sealed only once it keeps up](sealing-late.md)
- [Sealing past the cache](sealing-past-the-cache.md)
- [Sealing a detour](sealing.md)
- [Separate machines: what the lab could not show](separate-machines.md)
- [Shedding blocks to an archive](shedding-to-an-archive.md)
- [Shortages, full disks and missing disks](short-of-resources.md)
- [A shorter manual, and the cases that left it](shorter-manual.md)
- [Showing 48,000 links so that one cable stands out](showing-the-matrix.md)
- [Finding out a process that was put back with its memory](signed-counts.md)
- [Simulating the real nodes](simulation.md)
- [Simulations that replay](simulations-that-replay.md)
- [Slow gateways](slow-gateways.md)
- [Slow is not cut](slow-is-not-cut.md)
- [Slow servers](slow-servers.md)
- [The path of a healthy small request](small-requests.md)
- [Snapshots as layers](snapshots.md)
- [Spreading new volumes](spreading-new-volumes.md)
- [Copies that stay behind, and moves by real size](stalled-copies.md)
- [The stall table: how it is measured, and what it found](stalls.md)
- [Detours over standing links](standing-links.md)
- [Serving wherever the graph allows](steady-patterns.md)
- [What a write costs a server](store-cost-of-a-write.md)
- [The store's layout: journal plus in-place, or each block once](store-layout.md)
- [The store's recovery: torn tails, rot and reused slots](store-recovery.md)
- [Stories with failing deputies](stories-with-failing-deputies.md)
- [Overwrites of 64 to 256 KiB](streams-of-overwrites.md)
- [Stripes](stripes.md)
- [Ten petabytes](ten-petabytes.md)
- [The tests that changed for the relief, checked](tests-changed-for-the-relief.md)
- [Tests that had been loosened](tests-that-had-been-loosened.md)
- [The deputy, and relief from its log](the-deputy.md)
- [The field's words replace private ones](the-fields-words.md)
- [The last check of the release after ca46262b](the-last-check.md)
- [The leader's shadow](the-leaders-shadow.md)
- [Dropping only the odd one out](the-odd-one-out.md)
- [A page that names the victim and the cause](the-page.md)
- [Where the time goes, after the relief's redesign](the-time-after-the-relief.md)
- [The work of a lost rack](the-work-of-a-lost-rack.md)
- [Three copies after a power cut](three-copies-after-a-power-cut.md)
- [Three copies in the managers](three-copies-control.md)
- [Three copies on real processes](three-copies-timed.md)
- [Three copies](three-copies.md)
- [Three questions for many machines](three-questions-for-many-machines.md)
- [Three waits that stay](three-waits-that-stay.md)
- [TLS for clients](tls-for-clients.md)
- [Backups that can be trusted: watched, encrypted and archived](trusting-backups.md)
- [The cipher and the block checksum in vector instructions](vector-cipher.md)
- [Video for each core: the aims, and what stands in their way](video-for-each-core.md)
- [Video from disk](video.md)
- [Stopping a node that was resumed from a snapshot](vm-generations.md)
- [Waiting is not failing](waiting-is-not-failing.md)
- [What a fault costs now, and why the rest is missed](what-a-fault-costs-now.md)
- [What a restore believes](what-a-restore-believes.md)
- [What is left to gain in a server's store](what-is-left-in-a-server.md)
- [Wrong answers that no node can know to be wrong](what-no-node-can-know.md)
- [When most managers die, writes stall for 200 ms](when-most-managers-die.md)
- [Where a cut's time goes](where-a-cuts-time-goes.md)
- [Where a pause's time goes](where-a-pauses-time-goes.md)
- [Where a request's time goes](where-a-requests-time-goes.md)
- [Where a video read's time goes](where-a-video-reads-time-goes.md)
- [Where the time goes](where-the-time-goes.md)
- [Counting what each client gets](who-is-hurt.md)
- [Who opened which volume](who-opened-a-volume.md)
- [Whose word counts](whose-word-counts.md)
- [Going wide](wide-loads.md)
- [Work for each core: where it stands](work-for-each-core.md)
- [A workstation's volumes: three units and one script](workstation-units.md)
- [Yielding to streams, and telling them from floods](yielding-to-streams.md)
<!-- end -->
