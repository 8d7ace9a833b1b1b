# A lost rack and a server's return make too much work

Both are still open. **Found by** developers (models), in large labs. Their tests count the work, and the attempts below ran only in those. Neither was kept.

## A lost rack

`TestALostRackFailsOverFewPairs`: three servers make about 93 pairs fail over, and 30 are allowed.

**Cause.** Each server has up to [forty partners](../../design/placing-by-bytes.md).

**What failed.** With ten, 32 pairs failed over, in three runs of three. But partners send a rebuild, so a full server's units would stay on one copy up to four times as long (computed). That is worse than a stall, and units that are placed already would gain nothing.

## A return

`TestAServersReturnCostsLittleForUnitsThatWereNeverUsed`: each such unit costs 5.8 KiB, and 1 is allowed.

**Cause.** Each is resynced by itself.

| frames | KiB for each unit |
| --- | --- |
| Its `Open`, with sixteen signed records | 2.5 |
| Replies of all kinds, the managers' among them | 1.6 |
| The same frames again, on a detour | 1.3 |
| Its comparison and seal, and the log | 0.5 |

**What failed.** A resync first sent its `Open` without the records, and with them only if it was refused. That left 3.2 to 3.7 KiB, and as many calls, syncs and log entries as before.
A cure must open, compare and rejoin a pair's unwritten units together, which needs new messages.
