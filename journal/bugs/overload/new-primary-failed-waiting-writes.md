# A change of primary failed writes that only waited

**Found by** an independent tester (a model), on real processes, while checking [the count of standstills](paused-primary-put-off-errors.md). That fix had caused it, and no release has it.

**How it showed.** Both disks took 3 s for each flush. Writes that only waited got `EIO` in 7 runs of 7, against 1 of 7 on c42e6f0d.

**Cause.** We had guessed that a new primary's first standstill shows no work. But slow disks get a copy dropped, and the work between the old primary's standstill and the new one's then counted for nothing.

**What failed.** We first counted every change of primary as work again. Each could then put off the error of a request with no route, and the script still failed 1 run of 4, for [an older cause](slow-flushes-passed-for-a-stopped-disk.md).

**Fix.** From level 7 a refusal says whether the primary's own disk ended a stall as this standstill began (`Standstill.AfterWork`). Only then does a new primary put the deadline off.

**Tests.** The rows "slow disks whose primary changes" and "one stuck primary after another" of `TestWhenAPieceFails`.

**Cost.** One byte in a refusal.
