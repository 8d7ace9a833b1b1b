# A missing `ballast` file condemned a sound store

**Found by** an independent tester (a model), by following every path that deletes data, and then on real processes.

**How it showed.** A user deleted the file to make room. At its next start the server renamed its store as damaged, and deleted it a second into the refill. With the partner's disk lost meanwhile, 53 of 64 chunks were gone.

**Cause.** Any missing file counted as damage. And renamed files went as soon as each unit had a session open, or an empty copy had been accepted.

**Fix.** A missing ballast is made anew. Renamed files stay until each unit here has two whole copies, and while one is set aside here. Once an incomplete copy has been accepted they are the operator's to delete. They go early only if a refill from a trusted copy needs their room. `status` names a server that keeps any.

**Test.** `TestMissingBallastIsNoDamage`, `TestDamagedFilesOutlastTheRefill`, `TestDamagedFilesOutlastAnAcceptedLoss`, `TestDamagedDiskThatWasDeclaredLostIsNotTakenForEmpty`. `TestDamagedFilesMakeRoomForTheRefill` guards the exception.

**Cost.** A damaged store takes its room for longer.
