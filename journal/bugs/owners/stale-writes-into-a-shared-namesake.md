# An outdated client with no tag wrote into a shared namesake

**Found by** an independent tester (a model), on real processes.

**How it showed.** A volume with two lost, untagged clients was deleted and made again as a shared one. One of them reconnected, a new client wrote, and the first then wrote over that from its old cache.

**Cause.** The old volume's clients were let in until another wrote, and checked again at their own first write. That check heeded one kind of refusal, and [the rule for untagged clients](untagged-clients-were-taken-for-one.md) had added a second.
It had [three](resumed-guest-on-a-shared-namesake.md) [more](socket-guest-on-a-shared-namesake.md) [faults](socket-guest-outdated-itself.md). All come of outdating a client that is already one of a shared volume's writers, whose writes the log does not see.

**Fix.** A shared volume counts as written to from the start: every client that is listed from another volume of its name is outdated there. That is worked out, and not marked, so it also holds after a restore, an upgrade or `volume set --shared`.
The second check, and the marking at a first write, are deleted. `attach` already treated its processes so.

**Test.** `sim` `TestASharedNamesakeTakesNoUntaggedClientOfTheOldVolume`.

**Cost.** Such a client needs `volume readmit` even if nobody else ever writes, and so does a guest that shut down in order. `volume create` names them. Speed was not measured.
