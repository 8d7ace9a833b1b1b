# `release --no-bar` did nothing on a restored shared volume

**Found by** an independent tester (a model), on real processes.

**How it showed.** After a restore, the operator said with `volume release --no-bar` that all old clients had unmounted. It found nothing to release. A later release of one dead client then made every plain client read-only.

**Cause.** The command sends a release only if it can name somebody. It counted the sharers that a restore may have forgotten only for a release that bars.

**Fix.** It counts them for both kinds.

**Test.** `cmd/causeway` `TestEitherReleaseOfARestoredSharedVolumeHasSomethingToDo`. The tester's script failed before, and passes now.

**Cost.** That release now asks for confirmation, like any that does something. Speed was not measured.
