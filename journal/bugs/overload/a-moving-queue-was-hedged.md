# A read in a queue that moved was hedged

**Found by** the first sweep of `TestAnOverloadOfEveryServerStartsNoHedge` with schedules that replay. It had [failed in CI](doubts-fed-a-flood.md), had been fixed, and had then passed 200 ordinary runs. It still failed 2 of 150 schedules, each with one hedge.

**The cause.** A heavy client's read is not hedged for 250 ms, since the scheduler lets that client make a queue. But the flood's first window sometimes gave one server six reads of 128 KiB at once, at 31 ms each, with smaller ones in between.
That server answered every 30 ms, and the last read took 260. The longest read of a run ranged from 95 to 260 ms, so the limit lay inside the spread. Ordinary runs start a flood's requests almost in order, which spreads them evenly, and had shown at most 167.

**The fix.** The 250 ms count from when the read last moved up: from the answer to a read that was sent no later. One that others overtake, as at a bad sector, is hedged as soon as before.

| option | why not |
| --- | --- |
| A limit that grows with the median read | The median falls to 2 ms as soon as the windows have shrunk, while the first reads still wait. |
| No hedge while the server answers anything | A heavy client's stuck read would never be hedged. |

**Tests.** That story, and `TestAReadMovesUpOnlyAsEarlierOnesAreAnswered`.
