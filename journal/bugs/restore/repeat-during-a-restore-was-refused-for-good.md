# A repeat during a restore was refused for good

**Found by** an independent tester (a model), on real processes.

**How it showed.** A call with a key succeeded after the backup. Its repeat before `finish-restore` was refused, and so was every later one, though the call had taken effect.

**Cause.** The restored log stored that refusal as the key's answer. The restore then passed over the catalogs' answer, since it knew the key.

**Fix.** A success in the catalogs outweighs a refusal of the same key. The repeat during the restore [now gets 503](repeat-during-a-restore-was-told-nothing-changed.md).

**Test.** `placement` `TestARepeatDuringARestoreDoesNotHideTheFirstOutcome` fails without the fix. The tester's script passes with it.

**Cost.** None that we know of.
