# A write behind a crawling link got EIO as the resync ended

**Found by** `TestAResyncEndsBehindACrawlingLink`, which failed once in a full run, and then in 52 of 360 runs under load.

**Cause.** The learner was sealed with 4 to 5 MiB of writes still on the bulk connection, which at 512 KiB/s takes 10 s. The next write went on the main connection, though it could be applied only after those.
The main link was on a detour by then, and changed its route several times. The backlog's answers came up to 6 s apart, so the primary took the learner for stuck and refused the write, which then met its deadline.

**Fix.** While a sealed learner owes writes from before its seal, new ones go behind them on the same connection.

**Tests.** `TestWritesAfterASealGoBehindItsBacklog` in `replica`. The simulated test is unchanged, and passed 360 runs of 360 under load.

**Cost.** A write just after a seal can wait once more for the bulk connection's queue. Not measured. The needless detour, after 40 ms of silence on a full link, is as before.

**What was not enough.** Not refusing writes while the primary may still drop the learner by itself. That ended the `EIO`, but in 2 runs of 280 the resync did not end in time. It was taken out again.
