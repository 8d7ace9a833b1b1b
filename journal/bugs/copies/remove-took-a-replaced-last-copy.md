# `remove` took the server with the last copy, and `status` did not name it

Found by an independent tester (a model), by trying to break [the rule for deleting](../restore/deleting-by-absence.md).

A server returned with a replaced copy, and kept it because both current servers were dead. The log knew only that it may delete, so `node remove` succeeded without a word.

`remove` now refuses a server that may delete a copy of a unit which has no working one. The test is `TestAServerIsNotRemovedWithAReplacedCopyThatIsTheLastInReach`.
The log is not told when the copy has gone, so the cost is a needless refusal during such an outage. The refusal comes only once the others count as down; `remove` itself erases nothing.

`status` named that server only after `disk-lost` on the others. Naming every server that may delete would mostly name servers that have nothing.
So while a unit has no working copy, the leader now asks those servers how much they store of it, as it does to plan a move, and a note names each that has any.
The tests are `TestStatusNamesAReplacedCopyThatIsTheLastInReach` and `TestStatusNamesNoServerThatHasDeletedItsReplacedCopy`. The cost is one question to each such server every 5 s during the outage.
