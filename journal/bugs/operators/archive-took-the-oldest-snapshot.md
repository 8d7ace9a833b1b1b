# `archive create` took the oldest snapshot

**Found by** an independent tester (a model), who played a new administrator on real processes.

**How it showed.** A volume had a schedule of snapshots from before a film's ingest. Its archive had 4 of the film's 24 MiB, or none, and `verify` called it right.

**Cause.** With no snapshot named, the default was the oldest, since only that one could ever take the place of the copies.

**Fix.** The default is a new snapshot. Using an existing snapshot if nothing was written since was considered. The servers' counts of bytes miss trims and zeroes, so they cannot show that.

**On the way.** A call that is repeated after its leader's death would have taken a second snapshot. So the log records that snapshot under an ID that follows from the call's.

**Beside it.** A snapshot that `accept-loss` had lost was accepted, and its archive never ended. The command now asks the units whether they have it, and so does the leader when an encoding fails, which then gives the archive up. The tester's guess, to test `LostSnapshot`, does not work: the accepted copy never had the snapshot, and its unit is not incomplete.

**Tests.** `TestWithNoSnapshotNamedAnArchiveHasTheVolumesData`, `TestARepeatedCallArchivesTheSnapshotThatItTook`, `TestASnapshotThatIsLostIsNotArchived`, `TestAnArchiveFailsIfItsSnapshotIsLostMeanwhile`.
