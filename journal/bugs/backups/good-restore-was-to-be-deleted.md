# A restore told its operator to delete a good volume

**Found by** an independent tester (a model).

**How it showed.** If the [last look for an accepted loss](restore-missed-an-accepted-loss.md) got no answer, the error said to delete the volume.

**Cause.** A failed question and a loss were one error.

**Fix.** Only a loss that is found gives that advice. Otherwise the command still fails, but says that the volume is restored, and how to make the check.

**Test.** `TestAnUnansweredCheckIsNoReasonToDeleteARestoredVolume`. It was not run on real processes.

**Cost.** None.
