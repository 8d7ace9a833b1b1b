# Replacing the only manager stranded the nodes

**Found by** an independent tester (a model).

**How it showed.** After `managers add m2` and at once `managers remove m1`, m2 led, but no server or gateway reported and no volume opened: 5 of 7 replacements, and none of 9 with 3 s between the commands.

**Cause.** Nodes ask only the managers in the placement's list, which the leader updated on a later tick. By then m1 had left the log, and could not pass the new list on.

**Fix.** A removal first commits the list of voters, and waits until every node that reports has applied it.

**Cost.** A removal waits up to 5 s. It then goes ahead: refusing would let a dead node prevent the removal of a dead manager, which an outage can call for.

**Still open.** A node that hears nothing until every manager that it knows is gone has nobody to ask. Hints from removed managers would help only while those run, so that was not built. The new leader would have to call the node: a change of the wire, not attempted.

**Wrong guess.** The first test of that cut a gateway off from all but the new manager, and the gateway found it. It is stranded only when cut off from that one too; why was not traced.

**Tests.** `TestNodesFollowTheOnlyManagersSuccessor`, and `TestANodeThatMissedTheReplacementOfEveryManagerFindsTheNewOnes`, which is expected to fail.
