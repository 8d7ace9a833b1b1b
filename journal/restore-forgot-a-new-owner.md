# A restore forgets an owner from its last moment

**Open.** `sim` `TestARestoreKnowsAnOwnerFromJustBeforeTheEnd` is expected to fail.

**Found by** an independent tester (a model), on real processes.

**How it showed.** A client's first write came just before the orderly stop for a restore. Afterwards it got `EPERM`, though nobody else had written. No data was lost.

**Cause,** by reading. Servers hear of a new owner about 0.1 s late. The restore then finds a generation on the copies that no description accounts for, and so vouches for no writer.

**Why it stays.** No fix was tried. Nothing that is left names that writer, so refusing is the safe answer. To know it, every first write would have to wait for the catalogs.
