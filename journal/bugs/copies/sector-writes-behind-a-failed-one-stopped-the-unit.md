# Sector writes behind a failed one stopped the unit

**Found by** an independent tester (a model), on real processes. It came with [letting such writes stand aside](sector-writes-to-a-bad-block-stopped-the-unit.md), and was never released.

**How it showed.** Through `attach`, a client wrote one sector of a bad block once a second, while the other copy was away. After 15 s its writes to sound blocks waited for 29 to 57 s.

**Cause.** When the first write failed, those behind it went to the head of the line. Each was sent, took a gateway's turn of 2 s to be refused, and was by then too late to stand aside. The next one held the line meanwhile.

**Fix.** When the wait for a block times out, the overdue writes to part of that block fail with it. The others stand aside in their turn, without being sent or numbered.

**Tests.** `TestManyWritesToOneSectorOfABadBlockHoldUpNoOthers` fails without the fix. Three more guard the order, and pass with and without it: `TestSectorWritesBehindOneThatFailedLandInOrder`,
`TestSectorWritesKeepTheirOrderThroughFaults` and `TestASectorWriteThatHasEndedNeverLandsOnALaterWrite`.

**Cost.** One read of a byte before such a write, if the block has been mended meanwhile.
