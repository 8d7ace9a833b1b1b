# A restore let outdated clients write to a clone

**Found by** an independent tester (a model), on real processes.

**How it showed.** A clone was renamed to a deleted volume's name, so that volume's tags could only read it. After a restore of the managers, one of them wrote to it.

**Cause.** A restore does not know the clients that came after its backup, so it leaves a volume to its last writer. It spared volumes whose copies are empty, where nobody could be outdated.
But a fresh clone's copies are empty, and so are those of any new volume whose name has had another's clients.

**Fix.** A clone always counts as written. That is part of the restore's planning, and needs no level.
From level 7 the description of a volume with no last writer also says whether it has outdated clients, which covers an empty volume. It uses the field that says this of a shared one.

**Cost.** After a restore, a clone that nobody has written needs `release --no-bar` or `readmit` before a plain client writes, even if its name is new.

**Tests.** `TestARestoreKeepsOldClientsOffAVolumeThatNobodyHasWritten` and `TestARestoreAtLevel6KeepsOldClientsOffAClone`.
