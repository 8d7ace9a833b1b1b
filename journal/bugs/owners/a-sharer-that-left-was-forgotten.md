# A client that left a shared volume in order was forgotten

**Found by** an independent tester (a model), with a real QEMU.

**How it showed.** A guest on a shared volume was saved. The volume was unshared, or deleted and made again, and another client wrote. The guest was resumed, and wrote over that. So did a process on `attach`'s socket that had kept running.

**Cause.** Sharers do not outdate each other, so there seemed no reason to remember one that had left. But its cache does not fit other data under the name.

**Fix.** From level 7 a sharer's visit outlasts its goodbye, and `attach` keeps a process's token until it exits. Neither shuts anybody out while the volume stays as it is. Such a visit is no sibling, so a return's first write still needs no leader.

The suggested fix stopped there. But only outdated tags were hashed, so 4,096 writers with a new tag for each mount would have filled the roster in four mounts.
All but the last 32 now go to a second list of hashes (`hashed_sharers.go`), which joins the outdated ones whenever the visits would be outdated.

Another tester (a model) then found that a rename outdated those hashes under the new name too. They now follow it as sharers (`TestARenameOutdatesNoSharerUnderTheNewName`).

**Tests.** `TestTagsThatLeftASharedVolumeAreOutdatedByOtherDataUnderItsName`, `TestAProcessThatLeftASharedVolumeIsOutdatedOnItsNamesake`, and the tester's script in both its forms.

**Cost.** After `--shared=false`, every former client needs a new tag or `readmit`. A shared volume now has the same bound as any other: after 65,536 tags it refuses new ones until `volume release --no-bar`.
