# A restore ignored the logs of units that were newer than its backup

**Found by** a tester (a model), in random runs of the operator's tools with real processes.

**How it showed.** A volume is made or grown after the managers' backup, and written beside a deputy. The managers are restored. With the primary gone, `accept-loss` served old data, and the log was deleted. With the primary on an old disk, old data was served with no question.

**Cause.** A log counts only if it was named after its unit was created, which keeps out that of an earlier unit with the same ID. A restore does not know when a unit that its backup lacks was created, and gives it the restore's own epoch. So every real log seemed older than its unit. All earlier stories had made their volume before the backup.

**Fix.** One function says when a unit was created, and answers "unknown" if its date is that of any restore. The restore, the offer of a closed log and the list of those use it. The record's date itself stays, since a copy's trust rests on it.
A namesake's log can then be named for such a unit. It changes no copy, since each change must follow the copy's own mark. At worst the unit waits for an operator.

**Test.** `TestARestoreUsesTheLogOfAUnitThatIsNewerThanItsBackup`.
