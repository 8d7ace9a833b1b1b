# A repeated call after a restore killed the leader

Found by an independent tester (a model), by trying to break the fix that keeps idempotency keys through a restore. No release had it.

A volume was made with a key after the backup, and destroyed. After a restore only its ID was left, and the answer to a repeat divided by its unit size of zero.
Each retry killed the next leader.

A volume with no size now has no units, so the repeat was answered with the ID alone, until [catalogs kept more](repeat-after-a-restore-described-no-volume.md). The test is `TestAVolumeThatIsKnownOnlyByItsIDCanBeDescribed`. The fix costs nothing.
