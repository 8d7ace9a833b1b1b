# A kept copy can take the room that its unit's second copy needs

Found by an independent tester (a model), by trying to break [the rule that keeps a replaced copy](replaced-copy-had-a-missing-block.md) while its unit is on one copy. 54d7575 does not have it. It is open.

With three servers, and a unit that fills 51% of a disk, a server returned with its replaced copy while the unit was on one copy. The copy stays until there are two, and the planner
wants room for the whole unit on top of it. So each waits for the other. It needs that no other server has room for one more unit. `status` says to add one.

The rule stays, because what it replaced lost a block unseen, and this loses nothing. The likely fix, not tried, is for a server to report its kept copies, so that the planner can count them as room.

The script `replaced-copy-leaves-no-room-for-the-second` is expected to fail.
