# A server of the chosen side was offered though it had come back empty

**Found by** an independent tester (a model), on real processes.

**How it showed.** After opposite restores and a third, the offered server started on an empty disk. `status` still offered it, though its partner had that side's whole copy. Following that gave `EIO`.

**Cause.** `status` offers the first of the recorded servers that runs, and a join did not change their order.

**Fix.** A server that joins on an old or empty disk goes to the end of that list (`offerLast`). It stays in it, since its own disk may return.

**Test.** `sim` `TestAServerOfTheChosenSideThatReturnsEmptyIsNotOfferedOverItsPartner` fails without the fix, as real processes did.

**Cost.** One pass over the units with one copy at such a join. If the side has no other copy, or that server is away, the emptied server is still offered.

**Left open then,** until a restore [followed one history](../../design/one-history-for-a-restore.md), which ended the sides and this test. `placement` `TestASidesOnlyServerIsNotOfferedOnceItsDiskIsEmpty` showed that. To drop the name was not tried: nothing would put it back when the right disk returns.
