# After `give-up`, a drain waited for ever for a copy that was set aside

An independent tester (a model) found it on real processes. It came with [the wait for given-up copies](removal-outran-give-up.md).

**How it showed.** The unit's secondary resynced before the given-up copy was deleted. `node drain` then never ended, and said that it waited for two copies, which the unit had. `node remove` advised keeping the server running.

**Cause.** A resync that lacks blocks takes back the permission to delete, so the copy is set aside. The drain waited for an empty disk, which only `discard-aside` could bring.

**Fix.** If such a server has copies set aside, the drain ends with an error that names `discard-aside`, and `node remove` names it too. The copy is still set aside, since it may have the last good blocks.

**Test.** `TestADrainWaitsForAGivenUpCopyOnlyIfItCanGo`, and `sim` `TestTheRemovalOfAServerWhoseGivenUpCopyWasSetAsideNamesTheWayOut`.

**Cost.** The operator runs `discard-aside`, and the drain again. The API's nodes have a new field, `aside`.

## Two leads that were left as they are

- A restore from before a `give-up` undoes it, with the server's mark. The server's copy is then a source again, or set aside, and either stops its removal (`TestARestoreThatUndoesAGiveUpLetsNoServerGoUnasked`).
  After `discard-aside`, the removal can come before the primary has saved a file. That command asks first, and says that it destroys any data that only those copies have.
- A restore knows of a `--gone` server's `kept-*` files only if the backup did (`TestARestoreKeepsWhatItsBackupKnewOfAGoneServersFiles`).
  Nobody is left to report later ones. `--gone` asks first, says that it loses every write that is only there, and deletes nothing.
