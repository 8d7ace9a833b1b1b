# A backup that went on had its first attempt's access lists

**Found by** an independent tester (a model), who saw it once.

**How it showed.** `create VOLUME@SNAPSHOT` failed, the volume's lists were changed, and the command was run again. The backup had the old lists, which a restore would bring back.

**Cause.** The manifest was made from the begun record.

**Fix.** That command now stores the present lists. A plain `create` needs no change: it follows the finished backup with one of its own.

**Test.** `TestABackupThatGoesOnHasThePresentAccessLists`.

**Cost.** None.
