# Three floods that stay unfair

All are still open. **Found by** developers (models), in the scheduler's outline and in `bench overload`. The attempts below ran only in the outline, and none was kept.

## A stream with a very long buffer

`TestAStreamWithAVeryLongBufferCatchesUp`: it begins 8 s behind, and is 13 s behind at the end.

**Cause.** Until it has caught up it does just what a sequential copy does, and is [favoured for only 10 s](../../design/players-that-fill-a-buffer.md).

**What failed.** Favoured for 30 s, or for good, it catches up. The first only moves the limit. The second favours every sequential copy too. These are medians of ten seeds, from 13 s into a flood:

| flood | streams late, ms | quiet volumes late, ms | the slowest greedy client, % of the fastest |
| --- | --- | --- | --- |
| `shallow`: as built; for good | 167; 278 | 64; 157 | 43; 23 |
| `renderers` | 186; 297 | 90; 136 | 42; 20 |
| `backups` | 276; 269 | 55; 158 | 53; 18 |

## Copies of one request at a time

The row `copies` of `TestFloods` should get half of what the streams leave. We think that their few requests gather at the servers where they must yield, while other ports are idle.

**What failed.** We let only such clients make longer queues. These are the medians of 20 seeds, and their ranges without the outer tenths.

| | share, % | streams late, ms |
| --- | --- | --- |
| As built | 45 (38–54) | 278 (201–504) |
| Four times the target | 48 (39–56) | 284 (201–567) |
| Yielding from twice the delay | 51 (40–57) | 331 (201–523) |
| From four times | 49 (40–56) | 372 (201–480) |

## A flood from 120 gateways

We had suspected the lab's busy cores. But `TestAFloodFromEveryGatewayOfAFleetLeavesOthersOnTime` has no such limit, and streams are 1.8 s late.
In four seeds of six they catch up within 5 s. In the other two they fall further behind, though they stay light.

**What failed.** Pauses between blocks of up to 240 ms, not 60, left them 1,015 ms late in the median of five seeds, against 1,001. Windows that shrink to a block from 10 ms, not 30, gave 1,021, and both 999.

The first second's lateness is probably the 120 first requests, each of which passes for light. One gateway cannot know of the others', so the servers would have to put their replies in order.

**Cost.** None, since no change was kept.
