# A repeat succeeded though a restore had lost its change

**Found by** an independent tester (a model), on real processes: with a staged power cut, and in 6 of 30 plain ones under eight callers.

**How it showed.** A call with a key got no answer, and the managers were restored. Its repeat got 200, and the change was never made: an access list shut nobody out, and a new volume did not exist.

**Cause.** Every server hears of a command's outcome, but only a volume's own get its description. Another server saved its catalog before they did, and the restore trusted the outcome alone.

**Fix.** A restore keeps a success about a volume only if some catalog describes that volume from the command's epoch or later, or the volume was destroyed. Otherwise the repeat is refused, and says that it is not known how much was kept.

**What failed.** At first the restore forgot such a key, so that the repeat made the change, unless a server was gone or the name had passed on. Another independent tester (a model) then deleted the volume after the restore and made a namesake,
and the repeat of a lost deletion deleted that. Now no key is forgotten. That tester's script also showed 200 for a volume that was destroyed, and that the restore listed again since data was left. Those repeats are refused too.

**Tests.** `placement` `TestTheRepeatOfAChangeThatARestoreLostIsRefused` and `TestTheRepeatOfALostDeletionSparesANamesake` fail without the fix. `TestARepeatMakesNoSecondVolumeWhileTheFirstMayHaveData` fails with
a form that looked only at the name, and `TestTheRepeatOfALostDeletionSparesANamesakeFromAfterTheRestore` with any that forgets keys. `TestARepeatDoesNotMakeAgainAChangeThatALaterOneReplaced` guards the other side. The tester's two scripts pass.

**Cost.** One pass over the descriptions in a restore. No format changes. The caller must give the command again with a new key.

**Weighed, and not built.** If outcomes went only to a volume's servers, a later description could carry an effect without its key, and the repeat would act twice.
If descriptions went to every server, each catalog would grow to hold all volumes.

## Decisions about copies

`accept-loss`, `use-aside`, `discard-aside`, `give-up` and `disk-lost` name no volume, so that fix left them out, as its developer saw. On real processes, an unanswered `disk-lost` got 200 after a restore, and its server still had the unit.
Their effect is spread over many disks, and a restore can keep a part of it. To act again would judge copies that the operator has not seen.

**Fix.** Such an outcome names the servers whose records it changed. It stays a success only if each of their disks that the restore sees has saved it, no accepted unit can be among those that wait, and no copy on the named server is set aside anew.
Otherwise the key stays spent, and the repeat is refused with words that hold either way: it is not known how much was kept. Catalogs keep that mark.

**Weighed, and not built.** To ask that every catalog be as new as the command would refuse the ordinary case, since a server that is not affected has no reason to save.
To ask that no server be gone would refuse the ordinary `disk-lost`. The catalogs alone are not enough either: a discarded copy that has yet to be deleted is set aside again.

## A second restore, or a fork

A developer saw by reading that a second restore can take a lost success back, from a server that was gone in the first. Real processes showed it with a setting, and for an independent tester (a model) with changes to volumes. Every description from after a restore has a higher epoch than the command, whatever
that restore lost. So can one from the other history of a fork, which only a test has shown.

**Fix.** Such a success counts only if the earlier restore kept it, or one catalog has both it and a description that is as new. Otherwise its repeat is refused in the same words.

**Tests of both.** `TestARepeatedAcceptanceThatARestoreLostDoesNotSucceed`, and those of `placement/restore_outcomes_test.go`. Without the fixes all fail, but for the cases in which the restore keeps everything.

**Cost of both.** Two bytes for each outcome in a catalog, and the servers' names for each decision about copies. The formats are this release's own.
A repeat can be refused though the effect was kept: if an affected server was away until the restore, say, or a volume was changed after a fork and then destroyed.

## The effect without its key

An independent tester (a model) showed the opposite on real processes: a volume's servers died, over a hundred calls added writers to it, and the power failed as the first was answered. The restore kept all those changes, and their repeats acted again.

**Cause.** A server that saved one call was sent the volume's newest description, but only that call's key. It had heard of no other, since a delta with nothing but outcomes was not sent.

**Fix.** Such a delta is sent, and a server is asked to save only once it has applied the description's epoch.

**Test.** `TestAServerThatSavesADescriptionHasTheKeysOfAllItsChanges` fails without it. The tester's script passes.

**Cost.** One small delta to every server for each command, and a save waits for that. No more catalogs are written.
