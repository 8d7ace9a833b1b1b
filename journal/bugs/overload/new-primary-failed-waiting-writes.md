# A change of primary failed writes that only waited

**Found by** an independent tester (a model), on real processes, while checking [the count of standstills](paused-primary-put-off-errors.md). That fix had caused it, and no release has it.

**How it showed.** Both disks took 3 s for each flush. Writes that only waited got `EIO` in 7 runs of 7, against 1 of 7 on c42e6f0d.

**Cause.** We had guessed that a new primary's first standstill shows no work. But slow disks get a copy dropped, and the work between the old primary's standstill and the new one's then counted for nothing.

**Fix.** A change of primary counts as work again (`Standstill.MayFollow`).

**Test.** The row "slow disks whose primary changes" of `TestWhenAPieceFails`. It replaces one that required the wrong guess.

**Cost, and what remains.** Each change of primary can put an error off by one standstill. The script still failed 1 run of 4, as it did with the count ignored altogether. That older cause has not been traced.
