# A restore forgets an owner from its last moment

**Open.** `sim` `TestARestoreKnowsAnOwnerFromJustBeforeTheEnd` is expected to fail.

**Found by** an independent tester (a model), on real processes.

**How it showed.** A client's first write came just before the orderly stop for a restore. Afterwards it got `EPERM`, though nobody else had written. No data was lost.

**Cause,** by reading. Servers hear of a new owner about 0.1 s late. The restore then finds a generation on the copies that no description accounts for, and so vouches for no writer.

**What was tried.** The leader answered a claim only once a holder of the volume's first unit had saved the new description, or after 250 ms.
In the simulation the writer was then let in after the restore, and its first write took 9 ms in place of 6.5. With those disks 150 ms slow and cut off from the managers, it took 380 to 500 ms in place of 260.

**Why it stays.** That was dropped, for reasons found by reading. A gateway sends one call of claims at a time, so one volume's silent servers would delay the first writes to all others.
Every new connection that writes would cost a save of a whole catalog. And the wait needs a bound, past which the refusal is back.
Nothing that is left names that writer, so refusing is the safe answer, and one command ends it.

**Cost.** No fix, so no cost.
