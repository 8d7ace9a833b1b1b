# A removed server's right disk stopped nothing

**Found by** reading, and staged on real processes by an independent tester (a model).

**How it showed.** Both copies of a unit were put back by a moment in a power cut. One of their servers was drained and removed, and then started on its right disk, which had an acknowledged write.
The unit went on serving old data, and `status` offered `discard-aside`. Without the removal [the unit stops](right-disk-was-refilled.md).

**Cause.** A disk is weighed if it has missed its server's last start. A removed server joins as a new node, which has no last start, so its disk passed for the same one.

**Fix.** The leader compares the disk with the last node of that name, removed or not. A weighing that an earlier node of the name was owed carries over too.
It puts both findings into fields that the `Join` already had, so this needs no level.

To weigh every disk of a removed server was suggested, and not done. A server that dies with an unanswered write, is removed, and later boots on its own disk is an ordinary event, and could then stop a sound unit.

**Cost.** A look through the nodes at each `Join`. The needless stop for an old snapshot with an unanswered write now covers removed servers too.

**Tests.** `TestTheRightDiskOfARemovedServerStopsItsUnit` fails without the fix. `TestARemovedServersLastDiskStopsNothingWithAnUnansweredWrite` holds the other side.
