# A second restore lost parts of a volume's record

**Found by** a developer (a model), by reading, and then by a test that goes through every field of the record.

**How it showed.** Only in that test, in two ways. One restore kept everything.

- A returned disk did not bring back `SharedAt`, which stops a process behind an `attach` from writing from a cache that is older than a change of sharing or a swap. `Swapped` did come back.
- A second restore's backup may know more than the first restore did. If the volume was larger there, every catalog's description was ignored, with its access lists. Otherwise the backup's was.

**Cause.** `catchUp` merges field by field, and missed one. And only disks counted as returning.

**Fix.** The higher `SharedAt` holds. A backup from before the last restore is merged like a returned disk.

**Test.** `TestARestoreKeepsEveryFieldOfAVolume` and `TestASecondRestoreKeepsEveryFieldThatOnlyTheReturnedDisksKnow` fail for a new field of `cluster.Volume` until it is shown to survive.
`TestASecondRestoreKeepsWhatItsBackupAndTheCatalogsEachKnow`. No such test goes through the rest of the state.

**Cost.** None.
