# An only copy behind a lossy port answered nothing

**Found by** `outside`'s `slow-lossy-server`, which failed one full run of CI. An independent tester (a model) made a script that shows it every time.

## How it showed

A unit's only current copy lost 60% of its packets just as its stale partner returned. Four writes of 16 KiB then waited 31 to 87 s, with no answer and no error.

## Cause

The error did not come because [loss passed for a queue](../overload/loss-passed-for-a-queue.md). With that mended, the writes got `EIO` or still waited over 20 s, though they had a route.

When every route to a peer is lossy, only a new direct connection with a short TCP time-out helps. A link turned to that after two to six detours had failed within 0.5 s, and never while it suspected a queue.
At 60% even a probe waits for TCP's long time-out, so a detour failed only every second or so. And the loss looked like a queue. So the calls went from one stuck connection to the next.

## Fix

A link also gives up on detours once its faults have outlasted a survey for a sound path, if its direct connection has had to resend a quarter of its packets (`checkFailures`, `LosesHeavily`).

Each row is eight labs at once on four cores, with 40 s of such writes in each.

| | rounds of writes in a lab | each lab's longest wait | labs with `EIO` |
| --- | --- | --- | --- |
| Without the fix | 6 to 9 | 20 to 36 s | 3 |
| With it | 20 to 32 | 3.4 to 13.3 s | 0 |
| And 3 s more patience on the lane that resyncs | 16 to 34 | 4 to 9.9 s | 0 |
| Or no padding while calls wait | 19 to 25 | 5.6 to 8.6 s | 0 |

The last two gained nothing clear, and were not kept.

**Test:** `TestALinkUnderHeavyLossGivesUpOnDetours` failed 30 runs of 30 without the fix. The simulated network has no short time-out, so it checks only that the link turns to it.

## Cost, and what remains

While such loss lasts, the node's new connections resend sooner. Not timed.
The port still carries only about 40 KiB a second, so in no lab did [the partner's 1 MiB](lossy-source-ends-no-resync.md) arrive within those 40 s. A wait can by chance still reach the deadline.
In the failed CI run, the partner had been dropped for a slowness that had just ended. That is safe, and is unchanged.
