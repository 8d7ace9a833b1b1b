# A revoked operator was let in again during a restore

**Found by** an independent tester (a model), on real processes.

**How it showed.** The revocation came after the backup. During the restore that operator took a backup, with the signing key, and finished the restore.

**Cause.** The catalogs' revocations were merged only by the last step.

**Fix.** A restoring leader also refuses whatever the catalog of any server that it has heard revokes. It gives nobody a backup until the restore has ended.

**Test.** `sim` `TestARestoreLetsNoRevokedOperatorIn`.

**Cost.** No backup can be taken during a restore.

**What remains.** Until a server that knew of the revocation has reported, nobody can know of it.
