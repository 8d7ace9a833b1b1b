# A returning server deleted a block that `status` listed as missing

Found by an independent tester (a model), by trying to break [the rule for deleting](../restore/deleting-by-absence.md). 54d7575 has it too.

A server was away while its unit was rebuilt, so the log let it delete its copy. Later a disk was lost, and the next rebuild met a bad block.
The first server then came back with the only good copy of that block, acted on its old permission, and deleted it.

A move or resync that ends with blocks missing now takes back every permission on the unit. The returning copy is set aside, and the block is fetched from it.

I first meant to have the primary refuse while it lacks blocks or a second copy. But then `give-up` would never free its room, nor `discard-aside` the server that the second copy needs.

The test is `TestAReplacedCopyIsKeptForABlockThatHasGoneMissingSince`. The cost is that such a copy stays until `discard-aside`.

That left a server that returned before the rebuild had ended: it deleted its copy, and was refilled without the block. So the primary now does refuse while it lacks a second copy
(`TestAReplacedCopyStaysWhileItsUnitIsOnOneCopy`). The kept copy can still be the rebuild's target. The cost is that `discard-aside` and `give-up` free no room until the unit has two copies.

A block that has gone bad on both current copies unnoticed has [its own entry](replaced-copy-had-the-last-good-block.md).
