# The deputy, and relief from its log

**The problem.** With two copies, a paused server stalled its units' writes for 312 ms, and they then went to one disk. The wait was for probers: nothing tells a hiccup of 70 ms from a long pause within a frame,
and a wrong drop put writes on one disk. [Three copies](quick-drops.md) had escaped by making the drop harmless. This entry does the same for two.

## The rules

| rule | where |
| --- | --- |
| The entry that leaves one current copy names a deputy: a server in another rack than the primary, and a third rack if there is one. The asker chooses it, and the leader pings it. | `placement/deputy.go`, `server/deputy_choice.go` |
| With a deputy at hand, one of two copies is dropped for a missed ping, as one of three is. | `storage/standing`, `manager/quick.go` |
| The deputy is a required follower that holds no copy. It logs the primary's tail, and then each change. It confirms reads. | `replica/deputy.go`, `deputy_session.go` |
| It takes the place of the only copy's quorum for each request that needs no round at the server. | `replica/consent.go` |
| If the primary fails, the dropped copy takes the log. It applies a change only if its head, term and salt are those that the change follows. The deputy then shuts the primary out of the epoch, and the copy asks to lead. | `replica/relief.go` |
| A primary that restarts takes the log too, before it leads. | The same |
| A deputy that is full, restarted or silent is dismissed, on the evidence that an approval needs. | `deputy_session.go` |
| After a gap in the managers' log, a relief waits for the primary to be heard. A dismissal waits for the dropped copy, unless the deputy's disk shows that it gave no relief. | `placement/deputy.go` |
| All of a server's logs share one run of files of 4 MiB, and one sync. They count as used space. | `storage/deputylog` |

A dismissal and a relief are both a plain `Degrade`, so the leader's probers, its race and the rounds before and after a drop apply to them unchanged.
`reserve.go` is deleted. It held back the writes of a unit of three that had dropped two copies, until one had caught up. A deputy does that job, and may be the first dropped copy's server.

## Measured

The lab has nine servers, three gateways and three managers, on a machine of 32 cores that ran nothing else. Its load was light: 500 requests of 4 KiB a second, 80% of them writes.
There were three runs of five trials, and 50 hiccups in each. No write went to one disk, and none failed.

| longest wait in ms, two copies | median | worst | target |
| --- | --- | --- | --- |
| A server paused for 700 ms | 26 | 37 | 35, 50 |
| A rack of three paused | 36 | 45 | 45, 70 |
| Hiccups of 20 to 70 ms | 27 | 39 | |
| A pause that begins during another server's hiccup | 30 | 48 | 42, 80 |

A second script, which pauses five servers in turn, gave a median of 31 and at worst 42. **The targets are missed on busy cores.** With the whole lab on four that were 80 to 85% busy, at 3,000 requests a second, a server cost 45 to 100 ms, and a rack 73 to 244.

Saturated, the lab did 35,300 to 39,600 IOPS, against 31,200 to 35,300 just before deputies. It dropped no copy, so that shows only what they cost while none is named.

**A hung disk or a narrow port is no quicker than before.** Its server answers pings, and one of two copies is not dropped for lag, since a disk that is only slow would then leave old data on one copy for good.

## Choices

- **A restarted primary takes the whole log.** The design had it only compare heads. The deputy's head may be ahead by writes in flight, so it is no floor, and its agreed head misses the last write. Applying the log needs neither.
  It also repairs a primary whose disk was put back to any time since the drop, which used to stop the unit.
- **A late deputy does not hold up the dropped copy's return.** At first the rejoin needed every required follower. In a lab of nine servers, a pause that began during another server's hiccup then cost 209 to 305 ms, because the paused server was some unit's deputy.
  The copy's return is safe without the deputy: it follows the primary, so it has not asked to relieve it. That row fell to 33 to 70 ms on a busier machine.
- **No second deputy.** A later one's log would begin after writes that only the first has. A deputy that hiccups is waited for, and one that fails is dismissed.
- **The copy takes the log first, and only then has the primary shut out.** So a long log, a fork or a missing leader costs a primary that lives nothing. A shut costs it one entry of the log, and the pause between tries doubles.
- **The record names the deputy's process.** Otherwise a clone with an empty log could say that nothing had been written.
- **A log outlasts a rollback.** The design ended it there. A rollback is made of ordinary changes, which a slow secondary would get in the same order. Ending the log would put writes on one disk for no fault, and go round the rule for gaps.
- **Idle units get deputies too.** Otherwise a unit that was dropped while idle would write to one disk later. Each costs one session and three small entries.
- **The floor is not raised at the drop.** The asker's head may have writes that the dropped copy never gets, and a relief would then look like an old disk.
  It binds the asker alone. At first it was not kept at all. A primary that returned on an old disk before its deputy had logged anything, with the managers and gateways restarted too, then overwrote the dropped copy.
- **One file records the last relief.** A mark in the log itself could vanish with its file, while an earlier file of the same log stayed for another unit's sake.
- **One file for each log** was not built: a hiccup would create and sync a file for each busy unit.

## What the tests found

- **A repeated write was acknowledged without the deputy.** It has no op of its own, so in a primary that had just restarted it waited for op zero. Four of 16,000 runs of `TestSeedsWithDeputies` lost such a write at the next relief.
  It came with the change that lets a primary order writes before the deputy's session is open. Nothing is now answered, and no floor reported, until the deputy has the whole replay.
- **A later epoch does not show that a relief has failed,** if a gap came between. This was found by reading, and is `RENEWS_PAST_GAP` in `model/deputy.pml`.
- **A primary with a hung disk was never relieved,** since it had called itself slow, and a slow primary is left alone.
- **A relief waited for ever for a fence** that the log had never sent to any server. It needs only those that a release waits for.
- **A primary that crashed could not relieve its successor,** if the secondary had a write in flight that it lacked. Only primaries kept a tail, so the log began after that write. Both copies now keep one.
- **The simulated fleets hung.** A lock was held across the sync that records a relief, and the simulator's clock does not move while a goroutine waits for a mutex.
- **A primary with a hung disk began a refill,** which could not end, and left the dropped copy with no head to relieve from. It now begins none.
- **A slow server was let back in.** It had been dropped before it could find itself slow, and an idle unit shows no lag. While a deputy stands in, a late answer now keeps the copy out for 24 times its length, and its server is told to check its link.
- **The word that frees a secondary's tail was a barrier.** It waited behind other units' writes, so two equally slow disks dropped each other.
- **A copy that had just rejoined was dropped again, with no deputy.** On a missed ping it had left its session to take the log, and so lacked the writes in flight. On busy cores, 25 paused racks put 81 writes on one disk.
  A primary now replays its tail to a lower secondary that has not restarted, and the same trials put none there.
- About forty stories needed a write that only one disk has, and the deputy saved it. They now turn deputies off, and so test what a full or failed deputy leaves.

## What the prototype had tried

| idea | result |
| --- | --- |
| A deputy with no relief | A pause cost 30 ms, but one during another server's hiccup cost the whole pause, 696 ms. |
| Choosing deputies by verdicts | 42 writes went to one disk, since a verdict outlasts its fault. |
| Acknowledging on two of three | No quicker, since a paused server is also a primary. |

## What is weaker than before

- An only copy now needs its deputy, or the managers to dismiss it. With both gone, it used to serve on a quorum of gateways.
- After a power cut, a unit waits for its deputy as for a partner. If that has lost its disk, the unit waits for the dropped copy too.
- A restore without the dropped copy's server cannot rule a relief out, and asks an operator.
- A rejoin takes longer where answers take over 40 ms, and the `down` verdict comes later.

## Not built

Both of these came later, with [mending](mending-from-the-log.md). So did quick drops for [hung disks and narrow ports](racing-a-deputy.md).

- **Relief by a copy that has forked.** A primary that was stopped notices, and holds the writes that it finds waiting. One whose network stood still does not. In the simulator it forked in one trial of six, and the unit then waited for its successor.
  Its surplus writes are in its own tail, and the gateway repeats them, so the log should cover them.
- **Relief by a copy that is being refilled.** It has forgotten its head. If the primary's disk is lost just then, `accept-loss` does not use the log either.
