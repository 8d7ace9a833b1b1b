# `create --full` trusted the packs of an interrupted run

**Found by** an independent tester (a model), on real processes. An [earlier fix](full-backup-did-not-go-on.md) brought it in, and it was never released.

**How it showed.** An incremental was interrupted, its pack rotted, and its base was deleted. `create --full` finished it, added an empty incremental, and left nothing that could be restored.

**Cause.** A run that goes on trusts packs by their size, and `verify` reads no unfinished backup.

**Fix.** Under `--full`, each pack of an earlier run is read, and stored again if it is bad. A backup that another run has finished is verified before it counts.
Going by whether the backup began as a full one would have left the same rot in an interrupted `--full`.

**Test.** `TestAFullBackupTrustsNoPackOfAnEarlierRun`, which failed before.

**Cost.** A `--full` that goes on reads all that it has stored so far.
