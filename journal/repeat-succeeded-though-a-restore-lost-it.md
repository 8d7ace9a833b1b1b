# A repeat succeeded though a restore had lost its change

**Found by** an independent tester (a model), on real processes: with a staged power cut, and in 6 of 30 plain ones under eight callers.

**How it showed.** A call with a key got no answer, and the managers were restored. Its repeat got 200, and the change was never made: an access list shut nobody out, and a new volume did not exist.

**Cause.** Every server hears of a command's outcome, but only a volume's own get its description. Another server saved its catalog before they did, and the restore trusted the outcome alone.

**Fix.** A restore keeps a success about a volume only if some catalog describes that volume from the command's epoch or later, or the volume was destroyed. Otherwise it forgets the key, and the repeat makes the change.
The repeat is refused instead where it might act twice, or on another volume: a server is gone or was put back, the volume's data was found with no description, or its name has passed on.

**Tests.** `placement` `TestARepeatMakesTheChangeThatARestoreLost` and `TestTheRepeatOfALostDeletionSparesANamesake` fail without the fix. `TestARepeatMakesNoSecondVolumeWhileTheFirstMayHaveData` fails with
its first form, which looked only at the name. `TestARepeatDoesNotMakeAgainAChangeThatALaterOneReplaced` guards the other side. The tester's two scripts pass.

**Cost.** One pass over the descriptions in a restore. No format changes. In the cases that are refused, the caller must give the command again with a new key.

**Weighed, and not built.** If outcomes went only to a volume's servers, a later description could carry an effect without its key, and the repeat would act twice.
If descriptions went to every server, each catalog would grow to hold all volumes.

**Still open.** `accept-loss`, `use-aside`, `discard-aside`, `give-up` and `disk-lost` name no volume, so their repeats still get 200 after a restore that lost them (`TestARepeatedAcceptanceThatARestoreLostDoesNotSucceed`).
No fix was built. Their effect is spread over the catalogs of many units, and a restore can keep a part of it. Then neither 200 nor 409 is true, and to act again would judge copies that the operator has not seen.
By reading, a second restore can also take a forgotten success back, from a server that was gone in the first, if the call was not repeated in between. No test shows that.
