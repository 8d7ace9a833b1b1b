# A revoked operator gave commands through a manager that was behind

**Found by** an independent tester (a model), on real processes.

**How it showed.** A follower's disk was full, so it never applied a revocation. The revoked operator destroyed a volume through it. A follower that was cut off gave out a backup, with the signing key.

**Cause.** Only the manager that was asked checked the credential, and it passed on just the name.

**Fix.** The call carries the credential, and whichever manager runs it checks it. Only a confirmed leader gives a backup.

**Test.** `sim` `TestAManagerThatIsBehindLetsNoRevokedOperatorIn` and `TestAManagerThatIsCutOffGivesNoBackup`.

**Cost.** No backup can be taken without a leader.

**What remains.** A manager that has missed a revocation and reaches no leader still gives that operator stale answers to other questions, and takes `managers release`. A command that was already running is not stopped.
