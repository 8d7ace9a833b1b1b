# A recovered clone could never read its parent again

**Found by** an independent tester (a model), on real processes.

**How it showed.** The managers' log and the catalogs were lost. `volume recover` brought back a volume, its snapshot and its clone.
Every block that the clone inherited gave `EIO` for good, though the snapshot was whole. `status` was clean, and `flatten` said that the clone depended on no other.

**Cause.** A copy stores how far its parent reaches, but not who that is. Nothing reported even that much, and no command could name a parent.

**Fix.** A server's inventory says whether a copy still leaves any block to a parent, which tells a clone from one that was flattened. `finish-restore` names such a volume.
`volume recover` then needs `--parent VOLUME@SNAPSHOT`, or `--parent lost`. It checks the layout, and that the parent is the older volume.

To store the parent in each copy would need nobody's word. But it needs a new store format, and would not help the clones that exist.

**Cost.** The operator must know the snapshot, as with the sizes: a wrong one serves the wrong bytes. The command's field needs level 7, and a restore below it says so.

**A clone that is already recovered,** by the last release or with `--parent lost`, takes the same command again. The leader asks its primaries whether they leave blocks to a parent, and each one's reach must fit the snapshot.
`TestACloneThatWasRecoveredAtLevel6IsJoinedToItsParent` joins one after the upgrade, and `TestACloneThatWasRecoveredWithoutItsParentIsJoinedToIt` reads and flattens one.

**Test.** `TestARecoveredCloneIsJoinedToItsParent`, which also recovers a flattened clone.

**A wrong guess.** The first form took a recovered snapshot's size for the parent's reach, thinking too large a one harmless. Another tester showed that a clone which had grown then gave `EIO` for its own holes.
Each written unit's own reach now bounds it (`TestARecoveredCloneInheritsNoMoreThanItsUnitsSay`).
