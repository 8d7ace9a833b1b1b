# A repeated key acted after a 404

**Found by** two independent testers (models), on real processes.

**How it showed.** `delete-snapshot` got 404. A slow manager handed the same call on later, and it destroyed a new snapshot of that name. A repeated `rollback-volume` destroyed acknowledged writes.

**Cause.** [An earlier fix](repeat-acted-after-a-refusal.md) logged a keyed command's error only if its code was `refused`. The commands for snapshots look their names up before the log, and answer `not_found`.

**Fix.** The list is turned round: every error is logged, except `unavailable`, which asks for a repeat, and `denied`, whose caller may not write to the log.
One check before all handlers gives a repeat its first error. From level 7 the log keeps the code too. Below it, and after a restore, the repeat gets 409 and does nothing.

**Test.** `TestARepeatGetsItsFirstErrorOnceTheNameExists`, for nine operations.

**Cost.** One entry for each such error. A call that was `invalid` has used its key up.

**The same mistake.** `release-managers` acts with no leader, and remembered no key, so its repeat also ended the wait after the next power cut (`TestARepeatReleasesNoManagersAfterALaterPowerCut`).
It now waits up to 5 s for a leader, and has that note the key. A [later leader](release-with-no-leader-was-not-noted.md) does so too. At a manager whose own disk lacks the note, a repeat still acts.
