# Writers waited long for a return through the log

**Found by** `TestAReturnThroughTheLogEndsThoughWritersOutrunTheLink`, which was written to allow 1.5 s.

**How it showed.** Writers that outran a returning copy waited up to 1.24 s for a write. Beside a refill they wait under 1 s.

**Cause.** They were allowed half as many changes as the copy gained. The log had changes of 1 MiB and theirs were of 256 KiB, so they got an eighth of the bytes. With the sizes the other way round, they would have outrun the copy for longer.

**Fix.** They get half of the bytes.

**Tests.** That test now allows 1 s. `TestOnALinkThatClientsFillAReturnThroughTheLogGetsAQuarter` is new: the copy gets 29% of its deputy's port, and up to 38% in 100 schedules, and the clients the rest. That needed no change. It follows from one page being in flight for each unit, and is not steered as a refill's share is.
