# A gateway that had missed a move found no route without the managers

**Found by** a tester (a model), in three runs of three.

**How it showed.** Both servers of a unit were drained while a gateway was cut off. The managers died and the cut healed. That gateway gave `EIO`, though it reached both copies.

**Cause.** A gateway learnt routes only from the managers, and from the servers of its old route.

| option | why not |
| --- | --- |
| Ask another gateway | Gateways keep no signatures. One wrong route with a high epoch would shut out every true one. |
| A former copy remembers where its unit went | It misses the next move, and needs a new record on disk. |
| **Send every server in turn the hint that secondaries get** | Chosen. The primary answers with its signed record, and servers of the last release do so too. |

**Fix.** `gateway/search.go`. It runs only while no leader is heard, for units that have been refused or silent for `stall-after`.

**Cost.** In such an outage each gateway with stuck requests makes up to 200 small calls a second among 1,000 nodes, and rests a second between searches. That is calculated. A server that joined during the cut is still not found.

**Test.** `TestAGatewayThatMissedAMoveFindsItsUnitWithoutTheManagers`, and the tester's script.
