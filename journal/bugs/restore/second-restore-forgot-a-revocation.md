# A second restore forgot a revocation

**Found by** an independent tester (a model), on real processes.

**How it showed.** Only one server had saved a revocation, and it was `--gone` in a restore. A second restore with that server took back its access lists, but the revoked operator could still take a backup.

**Cause.** Only the newest catalog's revocations were read.

**Fix.** No revocation is ever lifted, so a restore takes those of every catalog, whatever its epoch.

**Test.** `placement` `TestASecondRestoreKeepsARevocationThatOnlyTheReturnedDisksKnow`.

**Cost.** None.
