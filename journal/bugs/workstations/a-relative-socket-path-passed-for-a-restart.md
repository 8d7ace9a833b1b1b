# With a relative socket path, a second attach passed for a restart

**Found by** an independent tester (a model), on real processes.

**How it showed.** Two attaches of one credential ran in two folders, each with `--listen unix:v.sock`. The first had a reader, and was stopped. Once the second had started and ended, `volume delete` went ahead, and the reader got `EIO`.

**Cause.** An attach's place was a hash of its host's name and of `--listen` as typed.

**Fix.** It hashes the absolute path.

**Test.** `TestARelativeSocketPathIsAnotherPlaceInEachFolder` fails without the fix.

**Cost.** None.

**Left.** By reading, two hosts with one name, one credential and one path still collide.
