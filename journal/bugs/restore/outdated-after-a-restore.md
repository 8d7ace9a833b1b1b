# A restore forgot which clients were outdated

**Found by** the project's developers (models), who listed it in the manual as a limit.

The manual admitted it. A plain client that lost its connection after the backup, and was overtaken by another writer, could write from its old cache after a restore.

## Cause

Only the log lists plain clients, and the backup's list is old.

## Fix

After a restore every identity is taken for one that lost a connection before it. So once a volume has been written, only its last writer may write, until `volume
readmit` clears an identity or `volume release --no-bar` clears all. `attach`'s socket keeps its generation, and needs neither.

Catalogs name the last writer, and the highest generation that the log accounts for. A higher one on a copy shows a writer that no catalog had heard of. Nobody is then
taken for the last writer, and a recorded owner's `attach` goes on only if that generation is its own.

## Test

`TestAClientThatBecameOutdatedAfterTheBackupStaysSo`, `TestTheLastWriterBeforeARestoreIsOutdatedByTheNext`, `TestAWriterThatNoCatalogKnowsOutdatesTheOneBefore`, and
`TestARestoreLeavesAVolumeToItsLastWriter` in the simulation. Two older tests write as another identity after a restore, and now give the operator's command first.

## Cost

One command for each volume that changes hands after a restore. Servers also save their catalogs when a volume's fence rises. Fields in the log, the wire and the catalog.

## What failed

Keeping the list in the catalogs was not taken: every connection would cost an epoch and a save, and the last 0.3 s would still be missing.

At first a name that was both made and destroyed after the backup was known to nothing, so its old client could write to a new volume of that name. Every catalog now lists the names that have clients
and no volume, and a restore doubts their clients like any others. `TestARestoreRemembersTheClientsOfANameThatItNeverSaw`. That costs each catalog one name for each deleted volume whose clients never said goodbye.
