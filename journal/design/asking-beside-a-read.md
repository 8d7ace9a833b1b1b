# A read of a quiet unit is sent beside its ask

## The problem

[Readers of a volume with no owner ask again](informed-clients.md#readers-ask-again), as viewers and the clients of shared volumes always did. Each such read waited for a round, and only then went to its server.
At full size a round's wait is 25 ms, and the rest of a read 14.

## Options

| option | outcome |
| --- | --- |
| Inform such readers under the owners' lease, and have every first write wait for it | No round at all. But old data would again need only reverted copies and a gateway whose clocks stood still, and each gateway's death would hold all first writes for 2.4 s. Not built. |
| Ask after the read, in the same round as its tell | A quiet unit's read has no tell, so it gains nothing. |
| **Send the read with the last receipt, and hold its reply until the ask has brought the same** | Chosen. `gateway/ask_beside.go` has the argument. |
| The same for every unit | A viewer of a unit that is being written would read most blocks twice. So the receipt must have stood still for a second. |
| The same for a write's ask | A write cannot be thrown away. |

## What it gains

In a simulation with the managers and the primary each 6 ms away, a read takes 7 ms in place of 13. When a writer begins, each read that is then under way is made twice.

`bench io --size 64MiB --duration 2s` reads volumes with no owner. The builds took turns four times on 32 AMD EPYC cores. The later one also has [the rounds' other changes](rounds-spare-a-manager.md). In the starred runs the cores waited 9 to 18 s for their host, and in the others under 1 s.

| | before | after |
| --- | --- | --- |
| Saturated 4 KiB reads, thousands a second for each core | 10.2, 10.9, 10.1\*, 8.7\* | 11.9, 9.6\*, 13.4, 13.9 |
| The managers' cores meanwhile | 1.02, 1.02, 1.00\*, 0.91\* | 0.85, 0.85\*, 0.79, 0.80 |
| One read at a time: the median, ms | 0.70, 0.65, 0.77\*, 0.77\* | 0.38, 0.52\*, 0.39, 0.39 |
| Saturated writes, thousands for each core | 2.9, 2.9, 2.1\*, 1.9\* | 3.0, 2.2\*, 2.6, 3.1 |
| One write at a time, ms | 1.88, 1.35, 1.94\*, 1.71\* | 1.29, 1.94\*, 1.53, 1.44 |

So the quiet runs' reads gain 10 to 35% for each core, and an earlier quiet pair gained 12%. Writes do not change.
**The rest of what informed readers had is not won back.** The managers still use 0.8 cores for these reads, where dae66154's used almost none. That is the price of asking at all.

## Tests

`TestAReadOfAQuietUnitTakesNoLongerThanItsAsk`, and `TestAReplyThatRestsOnAWrongGuessIsThrownAway`, which reads old data once the comparison is taken out.
The model was not changed. In it a request may be put off for any time after its ask, but is not served before that, so the new order rests on the argument and these stories.
