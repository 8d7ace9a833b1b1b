# Two salvages that ended too soon

**Found by** an independent tester (a model), on real processes. No release had the [salvage](../../design/salvaging-a-log.md). In both, the operator followed `status`, and lost writes that a running deputy had.

## The log grew afterwards

**How it showed.** A copy salvages the log while its primary is paused, and is then cut off. The primary goes on, logs more writes, and dies. The copy still said that it had taken all.

**Cause.** It took an empty page for the log's end, though the primary could still add to it.

**Fix.** At that page it has the deputy shut the primary out, as a relief does. A primary that lives then needs a new epoch, and the copy goes on in that.

**Test.** `TestASalvageMissesNoWriteThatIsLoggedAfterIt`.

## A disk of an earlier start salvaged nothing

**How it showed.** The dropped copy returns on an image from before its server's last start, and its primary is dead. `status` offered it at once, without the logged writes.

**Cause.** Such a disk may be the right one after all others were reverted, and we did not want to erase the head that shows this. We had listed that as a known issue, with a remedy that `status` never named.

**Fix.** The store remembers the head that a mixed copy had. The guards for returning disks now weigh that one, so the copy can salvage. That removed a rule, and its exception.

**Tests.** `TestACopyOnADiskOfAnEarlierStartSalvagesItsDeputysLog`, and `TestARightDiskThatHasSalvagedALogStillStopsItsUnit` for the guard.
