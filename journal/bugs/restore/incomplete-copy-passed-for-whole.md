# An incomplete copy passed for a whole one, and lost blocks read as zeros

**Found by** an independent tester (a model), on real processes.

**How it showed.** After `accept-loss` of an empty copy, what it lacks gives `EIO`. In two ways those blocks came to read as zeros:

- The operator went back to the good disk, discarded the incomplete copy while its server was down, and later had to accept that copy again.
- The accepted server's catalog rotted, and the managers were restored from a backup older than the acceptance.

**Cause.** Only the log and the catalog knew that the copy was incomplete. Once it had served, it had a head like any whole copy.

**Fix.** The copy keeps that itself. Its first term inherits a head that no write can have, which names the loss's epoch (`Terms.AfterLoss`). A restore and an acceptance both go by it.

| where to keep it | outcome |
| --- | --- |
| In the log, for a stale copy too | Mends only the first form. |
| Nowhere: doubt every copy with no catalog | Every range that was never written would give `EIO` after `volume recover`. |
| A flag in the layer table | Needs a new store format, and is written apart from the head. |
| In the first term | Chosen. It is stored with the write that gives the copy a head, a resync carries it, and the last release reads it as a very low head. |

Only the last was built.

**Cost.** One test of a flag in each write. An acceptance believes the mark from level 7, since that changes what an entry does. A restore believes it at any level.

The copies that an earlier release made incomplete were [at first left out](old-incomplete-copy-had-no-mark.md).

**Tests.** `TestLostBlocksStayErrorsInACopyThatWasDiscardedAndAcceptedAgain` and `TestLostBlocksStayErrorsThroughARestoreWithoutTheCatalog`. Both read zeros without the fix.
