# One rotten record on S3 blocked every backup of its volume

**Found by** an independent tester (a model), on real processes.

**How it showed.** One bit of an old manifest was changed on SeaweedFS's disk. No backup could be made, verified, restored or deleted.

**Cause.** Rot was known only as a wrong checksum or `EIO`. An S3 server checks its own sums, and answers as it does for a passing fault. Every command began by loading every record.

**Fix.** The two cannot be told apart, so the treatment must be safe for both. A record that cannot be read makes only its own backup damaged. A base's index that cannot be read is done without. A file that cannot be examined no longer fails a folder's listing.

Going on past such a backup needed three more rules, since with neither record it may be of anything:

- A new backup is unordered with it. Otherwise it could be ranked in an earlier history, and pruned first.
- A restore by a snapshot's name asks, as one of "the latest" does.
- If no record at all can be read, `create` wants `--full`. Otherwise a place that is out of order would get a full copy each night.

**Tests.** `TestARecordThatIsNotServedHarmsOnlyItsOwnBackup`, `TestABackupDoesWithoutAnIndexThatIsNotServed`, `TestAFileThatCannotBeExaminedHidesNoOther`, `TestABackupIsNotRankedBelowOneThatItCouldNotRead`, `TestAnUnreadableBackupMayBeOfAnySnapshot` and `TestAPlaceThatServesNoRecordCausesNoFullCopy`.

**Cost.** A passing fault that outlasts the library's ten tries can make a segment, or a whole backup, be copied again.
