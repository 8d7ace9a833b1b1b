# A release of managers that brought no leader acted again

**Found by** an independent tester (a model), on real processes.

**How it showed.** `release-managers` got 200 while only one manager ran. After a later power cut, a repeat of its key ended that wait too.

**Cause.** The [first fix](repeat-acted-after-a-404.md) gave up on noting the key after 5 s.

**Fix.** The manager goes on trying for as long as it runs. Handing the call itself to a late leader would have been a second release, so from level 7 it asks for the note alone.
Refusing a release that brings no leader would have broken releasing one manager before another is started.

**Test.** `TestARepeatReleasesNoManagersThoughTheFirstCallBroughtNoLeader`.

That left only the log with the key, so a repeat still acted if that manager stopped before any leader came.

**It was not whole in another way.** Another independent tester (a model) ran the first script again, and it failed 3 times of 3: if all managers are killed 4 s after a leader came, the repeat still acts. It passed with 15 s, or with another command between. The likely cause is that the note's commit is not yet on disk.

**The second fix.** A release is for when the log does not work, so the log is the wrong place for its key. Each manager in reach now keeps the outcome in its file `releases`, and a call first asks them all (`manager/release.go`).
A second entry after the note was suggested, but would have mended only one case. The note stays, for a manager that was out of reach.

`TestARepeatReleasesNoManagersThoughTheFirstCallsManagerStopped` and `TestARepeatReleasesNoManagersThoughThePowerFailedJustAfterTheFirstCall` fail without it.

**Cost.** The call takes up to a second longer while a manager is silent. It needs no level.
