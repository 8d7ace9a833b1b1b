# A stopping gateway waited for ever for writes that it held

**Found by** [the last check's](../../design/the-last-check.md) simulations, at seed 910082. It then hung under 6 schedules of 6.

**How it showed.** `Gateway.Close` waited for two writers whose writes never ended.

**Cause.** While the managers' log lags by over 2 s, a gateway holds its writes' replies back, and only a later round frees them. A gateway that is stopping makes no more rounds.
The stacks showed only the waiters. We found the holder by going through every place where a piece can wait, and asking what ends that wait after a stop.

**Fix.** The stop gives the held writes back as late, so they fail, and none is held from then on. To acknowledge them would have broken the bound on what the log may lack. It costs nothing.

**Test.** `TestAStoppingGatewayHoldsNoWriteForTheLog`. That seed passes on the old commit with this change alone.
