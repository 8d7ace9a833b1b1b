# After a restore, a server deleted the damaged files that had an only copy

**Found by** an independent tester (a model), on real processes.

**How it showed.** One bit of a manifest rotted, so its server renamed its files to `damaged-*`. They had a unit's only current copy. The managers were restored, with that server given up.
A second later it deleted the files, while the unit still waited.

**Cause.** The server asks the units that the log has on it whether they need the files. A restore puts none on an empty disk, so none objected.
An accepted loss had the same effect once the server's new, empty copy was discarded: only the acceptance of an incomplete copy kept the files for good.

**Fix.** Both now leave the files to an operator. A server writes `damaged-keep` as it hears of a restore or an acceptance that is later than the catalog that it found.
A first form looked once a second for a copy that was set aside, and missed a prompt `discard-aside`.

A list of the damaged store's units was suggested. That store cannot be trusted to give one, and the server is told nothing of units that it no longer holds.

**Cost.** After a restore, the files' room comes back only when an operator deletes them. `status` names the server.

A server that was down throughout [still deleted them](damaged-files-went-after-a-missed-loss.md).

**Test.** `TestDamagedFilesOutlastWhatGoesOnWithoutThem` has three forms, and all fail without the fix.
