# A kept copy took the room that its unit's second copy needed

Found by an independent tester (a model), by trying to break [the rule that keeps a replaced copy](replaced-copy-had-a-missing-block.md) while its unit is on one copy. 54d7575 does not have it.

With three servers, and a unit that fills 51% of a disk, a server returned with its replaced copy while the unit was on one copy. The copy stays until there are two, and the planner
wants room for the whole unit on top of it. So each waits for the other. It needs that no other server has room for one more unit. `status` says to add one.

The rule stays, because what it replaced lost a block unseen. The leader already asked servers for their units' sizes, and now asks about the copies that they may delete too.
A move fills such a copy in place, so only the difference needs room.

The test is `TestAReplacedCopyCountsAsRoomForItsUnit` in `sim`, and the tester's script got its second copy on real processes.
An answer can be 5 s old, so a move may start towards a copy that has just been deleted, and is then paused if it does not fit. A server that is over `full-percent` still takes no move.

**Cost.** The leader's questions about sizes name more units. That was not measured.
