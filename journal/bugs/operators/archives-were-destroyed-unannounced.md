# Three commands destroyed archives unannounced, and a fourth did not ask

**Found by** an independent tester (a model), on real processes.

**How it showed.** `volume delete` and `volume empty-trash` counted snapshots in their questions, and destroyed the archive too. `archive delete` asked nothing, and its reader got `EIO`. `upgrade finish` went ahead, for good, with no terminal and no `--yes`.

**Cause.** The questions were older than archives. The move to the trash was taken for harmless, and `upgrade finish` spared the scripts that had never been asked.

**Fix.** Each question names the archives that go, as `volume list --trash` does. `archive delete` and `upgrade finish` ask as the other commands do. `empty-trash` names the archives that were deleted by themselves, where it said that the trash was empty. It does not destroy them, since no script that runs it today expects that.

**Tests.** `TestNoCommandDestroysAnArchiveUnannounced`, and the upgrade's lab.

**Cost.** A script must add `--yes` to both commands.
