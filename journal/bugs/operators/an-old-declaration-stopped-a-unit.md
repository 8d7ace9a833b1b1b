# An old declaration stopped a unit

**Found by** a design review (a model) in the simulation, and then a tester (a model) on the programs.

**How it showed.** A deputy's primary was declared lost, and returned and served. Its next relief quarantined it. With a write under way, the unit then gave `EIO` with every node running.

**Cause.** The unit's record kept `PrimaryGivenUp` for good. `GivenUp` was kept too, so a restarted primary would not have waited for a deputy whose disk had turned up.

**Fix.** From level 9, the Join that brings the disk back clears each flag. The upgrade clears the primary's flag in units that are not lost.

**Tests.** `TestADeclarationEndsWhenThePrimarysDiskTurnsUp`, `TestADeputyThatWasDeclaredLostCountsOnceItsDiskTurnsUp` and `TestTheUpgradeMendsTheDeclarationsOfLevel8`.
