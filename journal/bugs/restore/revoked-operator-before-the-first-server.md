# A restore answered a revoked operator until a server reported

**Found by** an independent tester (a model), by reading the journal's own remainders.

**How it showed.** In the simulation, an operator who was revoked after the backup got answers while the servers were still down.

**Cause.** Only the servers' catalogs have the later revocations, and no catalog counted as no revocation.

**Fix.** Until the leader has one catalog, and at any manager that answers without a leader, a restore tells every operator to restart the servers first. That also holds back changes of the managers.

**What was chosen against.** Refusing `status` too. It is what says which servers to start, so it is cut down to the managers, some counts and that sentence.
`managers release` and `finish-restore` pass as well: the first may be needed before there is a leader, and the second if no catalog is left.

**Test.** `sim` `TestARestoreAdmitsNoRevokedOperatorBeforeAServerReports`.

**Cost.** A backup's volumes cannot be listed before a server runs.

**A wrong guess.** One catalog was thought enough, since `revoke` waits for the servers that hold data. But it does not wait for a stopped one. Another tester (a model) started that server first, and the revoked operator removed a manager.
The managers now change only once every server has reported, or the restore has finished (`TestARestoreAdmitsNoRevokedOperatorThoughItsFirstServerMissedThat`).

**Another.** Questions were still answered meanwhile, lest the operator who restores not learn which servers to start. But the bare `status` says that.
So one rule now holds back both: every server that the backup or the catalogs name must have reported. The tester's script then passed on real processes. With a dead server, volumes can be listed only after `finish-restore --gone`.

**What remained.** If servers of two racks missed the revocation and reported alone, that operator could [give up the rest](revoked-operator-gave-servers-up.md).
