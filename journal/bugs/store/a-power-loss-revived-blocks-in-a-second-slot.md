# A power loss could revive old blocks in a second slot

**Found by** a model that read the code which frees such blocks at a start. It has not been run on real processes.

**How it showed.** In a store on a simulated disk, eight split chunks took 4,096 blocks after a power loss, where 2,560 were in use. The joins free those, but only once the store runs. On a full disk the replay may need that room first.

**Cause.** `punchAgain` went through each chunk's first slot only.

**Fix.** It also frees every block of a new second slot that is not at home there. A first slot keeps the room of the blocks that have left it, since a join on a full disk counts on that.

**Test.** `TestAStartFreesWhatAPowerLossBringsBackInASecondSlot` fails without the fix.

**Cost.** A start punches up to 256 more slots.
