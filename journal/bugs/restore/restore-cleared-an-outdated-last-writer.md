# A restore cleared a last writer that was outdated

**Found by** an independent tester (a model), on real processes.

**How it showed.** A saved guest was outdated by writes while its volume was shared, or by an undelete under its name. After a restore its write was acknowledged.

**Cause.** Those commands marked the roster, which a restore loses, and not the last writer, which it trusts. Swapping a copy for one that was set aside had the same fault.

**Fix.** All three forget the last writer. A description also names none while another client of that identity is outdated, or may be.

**Test.** `TestDataThatChangesWithoutAnOwnerOutdatesTheLastWriter`, `TestACopyThatIsSwappedAfterARestoreOutdatesTheLastWriter`.

**Cost.** If nobody has written between such a command and a restore, or the command follows a restore, the last writer too needs `volume readmit`.
