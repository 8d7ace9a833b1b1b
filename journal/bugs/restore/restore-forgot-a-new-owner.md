# A restore forgot an owner from its last moment

**Found by** an independent tester (a model), on real processes.

**How it showed.** A client's first write came just before the orderly stop for a restore. Afterwards it got `EPERM`, though nobody else had written. No data was lost.

**Cause,** by reading. Servers hear of a new owner about 0.1 s late. The restore then finds a generation on the copies that no description accounts for, and so vouches for no writer.

**What was tried.** The leader answered a claim only once a holder of the volume's first unit had saved the new description, or after 250 ms.
In the simulation the writer was then let in after the restore, and its first write took 9 ms in place of 6.5. With those disks 150 ms slow and cut off from the managers, it took 380 to 500 ms in place of 260.

That was at first dropped, for reasons found by reading. A gateway sends one call of claims at a time, so one volume's silent servers would delay the first writes to all others.
Every new connection that writes would cost a save of a whole catalog. And the wait needs a bound, past which the refusal is back.

**Fix.** Catalogs are now saved as edits, which removes the second reason. The leader asks all the servers of the volume's first unit, takes the first answer, and waits 100 ms at most (`manager/saving_owners.go`).

That first broke two tests of snapshots, which cut the power just after a goodbye. The catalogs now had the owner and not its leaving, so the restore brought it back. A goodbye that frees a volume therefore waits too.

**Test.** `TestARestoreKnowsAnOwnerFromJustBeforeTheEnd` fails without it.

**Cost.** From level 7 a connection's first write, and its goodbye, wait for a delta and a save. That was not measured again.

**Its limit.** If none of those servers can save in time, the write goes on, since service must not wait for their links to the managers. A restore just then finds nothing that names the writer, and refuses it until `volume readmit`.
