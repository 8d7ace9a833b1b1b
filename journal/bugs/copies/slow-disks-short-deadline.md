# Slow disks failed requests under a short deadline

**Found by** the simulation.

**How it showed.** With `deadline` at 2 s and syncs of 1.2 s, a flood of 256 writes lost all of them to `EIO`.

**Cause.** A disk that turns slow in one step looks hung after `stall-after`, and its requests are refused until it finishes something. One refusal, however early, cost a request the right to wait its turn.
And credit was capped at one deadline, so it ran out before a server could prove again that it was serving, which takes 4 s.

**Fix.** Refusals in a request's first three `stall-after`s do not count, and a refused request does not fail within that time. Credit may reach five `stall-after`s, if that is more than the deadline.

**Test.** `TestVerySlowDisksFailNoRequestUnderAShortDeadline`.

**Cost.** With a `deadline` under 5 s, `EIO` can come up to 3 s later.

**What failed.** Only forgiving the early refusals left 104 failures, of requests that were between two attempts at 2 s. Sparing those too left about 40 in one run of three, when the credit ran out.
