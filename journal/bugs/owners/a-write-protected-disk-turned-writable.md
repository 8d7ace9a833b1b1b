# A write-protected iSCSI disk turned writable, with its old cache

**Found by** an independent tester (a model), with a bare initiator, and once with two Linux guests.

**How it showed.** A second initiator viewed a volume while its owner wrote and left. Its gateway restarted, and it logged in again by itself. After a rescan and a remount it wrote, and the owner's file was gone.

**Cause.** The log listed only clients that were given a writable export. An NBD client keeps its read-only flag for life, but a SCSI disk asks again.

**Fix.** From level 7, any named initiator that gets a write-protected disk on the ordinary target is listed as outdated before it can read (`gateway/viewer.go`, `placement/listing.go`). That covers a reader which is later made a writer.
Its own logout clears that, so a colleague who logs in too early needs no operator. An initiator with the owner's name is not listed, or a second path would shut the owner out.

Listing it in the refused registration was weighed. That misses readers, which make none, and a late copy of that call could have turned the entry into a writer's.

We first listed nobody on a shared volume. Another tester (a model) had such a viewer write into a new volume of the name (`TestASharedVolumesViewerIsOutdatedOnItsNamesake`).

**Tests.** `TestAWriteProtectedDiskDoesNotTurnWritableByReconnecting` and `TestAReaderThatBecomesAWriterDoesNotWriteFromItsOldCache`, at a gateway and through `attach`, and the tester's script.

**Cost.** Two log entries for such a session. One that loses its connection needs `readmit` before it can write. Viewers may fill half a roster, and further ones must use the read-only target.
