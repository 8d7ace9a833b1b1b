# A deleted volume's clients wrote to a new volume or clone of its name

**Found by** two independent testers (models), on real processes.

**How it showed.**

- After `volume delete vm` and `volume clone golden@v2 vm`, a QEMU of the deleted volume reconnected, and wrote from its old qcow2 tables. That destroyed data of the clone that it had never written to.
- An outdated tag was the first to write to a new, empty volume of the name. It became the owner, and kept out the client that the volume was made for. The manual said that it could not.

**Cause.** Only a write outdated a name's clients. A rename, an undelete and a rollback each had code of their own to do the same, and the making of a volume had none.
That was [deliberate](a-new-name-forgot-who-was-outdated.md), since a new volume has no data to destroy. Clones came later, by the same command, and do have data.

**Fix.** `placement/outdate.go` has the one rule: whenever other data comes under a name, its clients are outdated in the same entry. The older paths call it too.
It changes what an entry does, so it holds from level 7. The entry that raises the level applies it to the volumes that nobody has written yet, or a clone made before `upgrade finish` would stay open.

| choice | outcome |
| --- | --- |
| Only clones | Leaves the second case. |
| Only tags, as in the attempt that was reverted | A mount with no tag that has lost its connection still writes from its cache. |
| Every visit | Also shuts new programs out of an `attach`'s socket, though the `attach` keeps the old ones off by itself. |
| Every visit, but for such a process on an empty volume | Chosen. |

**Cost.** A script that makes a volume again needs a new tag, or `readmit`. A tool with no tag that sent no goodbye needs `release --no-bar`, as it would without the deletion.
After a restore of the managers, so does any plain client of a name that is used again. `create` and `clone` print the command. No request's path has changed.

**Tests.** `TestANewVolumeOutdatesTheClientsOfItsName` has four kinds of client, four ways to part and both kinds of volume. `TestTheUpgradeOutdatesClientsOnVolumesThatNobodyHasWritten` has the same, with and without a restore.
`TestNoOldCacheWritesHoweverNamesPassOn` has lost its exception for empty volumes. Tests that required the old client's write now require its refusal, and then readmit it.

## What the first form broke

An independent tester (a model) found the first three on real processes. Their tests are in `outdate_upgrade_test.go`.

| fault | cause | mended by |
| --- | --- | --- |
| Restoring a backup from before `upgrade finish` forgot the first command after it, even a lock. | The upgrade took an epoch on the backup's state, which then seemed to know the lost log's next. | Running that step on the rebuilt state. |
| A client that had mounted the new volume at level 6 turned read-only at its next reconnection. | The upgrade outdated its visit to the old volume. | Sparing the identities that were let in already. |
| After a restore at level 6, the upgrade left an empty volume open to its name's old tags. | The restore had forgotten their visits. | Going by a namesake in the trash too. One that was destroyed still goes unnoticed. |
| A second `bench load` could not write. | It uses the same names and tags. | It releases the volumes that it has just made. |
