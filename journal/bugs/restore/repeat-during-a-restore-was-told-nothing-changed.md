# A repeat during a restore was told that nothing had changed

**Found by** an independent tester (a model), on real processes. [The first fix](repeat-during-a-restore-was-refused-for-good.md) mended only the repeats after the restore.

**How it showed.** A create, a resize and a delete succeeded with their keys after the backup. Before `finish-restore` each repeat got 409, which says that nothing changed. Afterwards each got 200.
With the backup taken after the calls, all got 200 throughout. A new call that got that 409 also kept it for good.

**Cause.** A restored log learns of the latest calls from the servers' catalogs, at `finish-restore`. Until then it refused every command, though it could not tell a repeat from a new call.

**Fix.** Until then a command that the log has not had gets 503, "retry with the same key", and the log keeps no note of it. `finish-restore` and changes of managers go on as before.
The command line would have retried for 15 s, so it takes this one 503 for final, and prints the same sentence at once.

**Test.** `sim` `TestARepeatDuringARestoreIsNotToldThatNothingChanged` fails without the fix. On real processes the three repeats now get 503, and then 200.

**Cost.** A new command gets 503 during a restore where it got 409, and acts if it is retried afterwards. An earlier release's command line waits 15 s for the sentence.
Managers that were all put back answer from their old log until a server shows them that it is old, as before.
