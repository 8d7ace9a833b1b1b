# A deputy that kept running gave no relief after the managers restarted

**Found by** a tester (a model), with real processes.

**How it showed.** The managers restart as an only copy's disk dies. The other copy returns, and takes the whole log. Even after `node disk-lost` of the primary, the unit gave `EIO`, and only `accept-loss` was offered. Had the deputy crashed too, the copy would have taken over.

**Cause.** After the managers restart, a relief waits until the primary has been heard. An operator's word stood in for that only if the deputy had restarted, since only then did the copy check itself against every receipt.
The model had since made the copy check itself whenever its primary is given up. The condition had outlived its reason.

**Fix.** From level 9 the word suffices, and `status` prints that command. The leader marks each such request, so that stored entries keep their outcomes. `model/deputy.pml` has the wider rule.

**Tests.** `TestADeputyThatKeptRunningGivesReliefAfterTheManagersRestart` and `TestDeputyOperatorModel`.
