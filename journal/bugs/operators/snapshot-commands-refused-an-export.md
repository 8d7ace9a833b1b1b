# Snapshot commands refused the name of an export

**Found by** a tester (a model) who followed the manual as a new administrator.

**How it showed.** `snapshot delete masters@monday` said "accepts 2 arg(s)", though `volume clone` and `volume rollback` take that form. The manual also lacked the limit of 1,024 on a group, and gave fio and nbdfuse an address that they refuse.

**Fix.** `snapshot create`, `lock` and `delete` take either form. The manual has the limit, and sends those two programs to a socket from `attach`.

**Test.** `TestOnlyCommandsThatChangeNothingTakeAStaleAnswer` runs the new form.
