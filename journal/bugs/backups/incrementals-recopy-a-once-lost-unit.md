# Incremental backups copy a once lost unit whole

An independent tester (a model) found this on real processes. Empty copies were accepted for two of four units, and the whole volume was written again. Four backups with no write between them added 16, 8, 8 and 8 MiB. Without the loss they added 16, 0, 0 and 0. No data was wrong. c42e6f0d does the same.

**The cause,** from reading the code: `answerLost` calls all of an `Incomplete` unit dirty, and writing the unit again does not clear `Incomplete`.

**Still open. No fix has been tried yet.** The tester suggests giving that answer only for the chunks that are lost.

`TestAUnitRewrittenAfterALossIsDirtyOnlyWhereItChanges` shows it in the simulation, as an expected failure. It asks for the dirty blocks between two snapshots, and makes no backup.
