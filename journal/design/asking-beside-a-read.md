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

## Tests

`TestAReadOfAQuietUnitTakesNoLongerThanItsAsk`, and `TestAReplyThatRestsOnAWrongGuessIsThrownAway`, which reads old data once the comparison is taken out.
The model was not changed. In it a request may be put off for any time after its ask, but is not served before that, so the new order rests on the argument and these stories.
