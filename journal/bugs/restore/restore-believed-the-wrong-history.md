# A restore believed the history of managers that had been put back

**Found by** an independent tester (a model), by reading, and then on real processes.

**How it showed.** One server was off while the log went on. The managers were then put back, and that server joined them before the others exposed them.
`finish-restore` let a revoked operator and a removed writer in again, shrank a volume, and lifted a bar. It also did not wait for a server that had been added, and served its partner's stale copy.

**Cause.** The catalog with the highest epoch was taken for the newest. That server's was past the gap, so it outranked all that knew of the lost end.

**Fix.** After a fork, nothing outranks anything (`placement/restore_fork.go`). The servers of both histories are awaited, and every description of a volume is merged by the rules for a disk that returns:
the larger size, what both lists allow if both were changed, and the bars of both. Catalogs now keep the log's gaps, so a restore from a backup finds the fork too.
A unit's record that the old log only repeated no longer hides that the lost end had marked the unit as lost; that twin was found by reading.

**Test.** `placement` `TestARestoreKeepsWhatEitherHistoryTookAwayOrAdded`, `TestARestoreKeepsTheBarsOfBothHistories` and `TestARestoreWaitsForAServerThatOnlyTheLostEndHad`, each from four logs,
and `TestALogThatWasPutBackDoesNotVouchForACopyThatItsLostEndDoubted`.

**Cost.** A server's catalog and full delta grow by up to 1,024 pairs of epochs. If both histories changed a volume's lists or hands, an operator must add or readmit some clients again.

**Settings and drains** at first had no dates, and came from one history. Each is now dated, in the log and the catalogs, and a restore repeats those from after the fork (`placement/choices.go`).
The tests are `TestARestoreKeepsTheSettingsOfBothHistories`, `TestARestoreKeepsTheDrainsOfBothHistories` and `TestARestoreKeepsTheEndOfADrainFromEitherHistory`; it was not run on real processes.
A catalog grows by one entry for each setting that was ever set, and each node that was ever drained.

**What remains.** Where both histories changed one setting or drain, the higher epoch holds, which need not be the later. Settings that are invalid together come from one history.
From a backup, the units' copies are still compared by their heads alone, and a volume that only the lost end destroyed can come back.
