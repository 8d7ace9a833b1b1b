# A release after a restore forgot an outdated run

**Found by** an independent tester (a model), on real processes.

**How it showed.** A guest's run froze, and a second took its place. The managers were restored. The second had crashed, so the operator ran `volume release --no-bar`, and a third wrote. The first woke and overwrote that.

**Cause.** The description of a volume that is not shared listed only the guests that were not outdated. Only the restore's doubt of every identity kept the others out, and that release ends the doubt.

**Fix.** The description lists all of its guests. The release then keeps the outdated ones, as it does with no restore.

**Test.** `placement` `TestAReleaseAfterARestoreKeepsAnOutdatedGuest`. The tester's script failed before, and passes now.

**Cost.** A catalog has an entry more for each outdated guest. Speed was not measured.
