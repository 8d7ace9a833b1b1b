# A spare was deleted while it had the last good block

**Found by** an independent tester (a model), by following every path that deletes data, and then on real processes.

**How it showed.** A unit moved within its rack while the other rack was away. A block rotted on the new copy. The other rack was refilled without it, and the spare, which had it, was deleted.

**Cause.** Two current copies freed the spares, whether or not the new one lacked blocks.

**Fix.** If it lacks any, the spares become sources, which are released only once the blocks are had. That holds for a resync and for a move.

**Test.** `TestSpareIsKeptForABlockThatItsSuccessorLacks`.

**Cost.** A drain waits for those blocks, or for `give-up`.
