# A restore undid what was done to a volume while its servers were down

**Found by** an independent tester (a model), by reading the catalogs' code.

**How it showed.** Both of a volume's servers were down when it was deleted, or got a bar or an access list. The managers were lost before either came back. After the restore it was as in the backup.

**Cause.** Only the servers that hold a volume were sent its description.

**Fix.** While all of a volume's servers are down, every server is sent its description and keeps it. That starts with the verdict, and covers what changed just before it.

**Test.** `TestAVolumeDeletedWhileAllItsServersWereDownStaysInTheTrash`.

**Cost.** While servers are down in two racks, a delta with such a server's record looks through the volumes, and the catalogs grow by those that have no server. Not measured.

**What was left.** A change was still lost if the managers were lost before they had marked the volume's servers down, which takes seconds. [A later fix](change-just-before-a-crash.md) closed that.

**What failed.** The first version read a list of nodes after it had been compacted in place, and panicked in the property test.
