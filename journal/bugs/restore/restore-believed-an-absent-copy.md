# A restore believed a copy whose server had been away

**Found by** an independent tester (a model), on real processes, in two ways.

**How it showed.**

- An only copy lost its disk just after a write, and its unit waited. After a restore the unit was served from the stale copy, unasked.
- `disk-lost` set an absent server's copy aside, which had a write that its partner lacked. The server turned up for a restore. The unit went on serving old data, and that copy was overwritten.

**Cause.** Each catalog said only how its own copy stood. A server that was away had heard neither that it was stale nor that it was set aside.

**Fix.** A catalog also keeps whether each unit is lost, and which copies a declaration has left to be weighed. A restore goes by the newest such record, in the backup or on any holder (`restore_doubts.go`).
A lost unit waits. A declared copy stays set aside, and shows its head once its server has joined, as it would without a restore. If the restore does not find that disk, the unit goes on awaiting it.

**Test.** `sim` `TestAUnitThatWasLostStillWaitsAfterARestore` and `TestARestoreWeighsADiskThatWasDeclaredLost`.

**Cost.** A field in the catalog for such units. The list of awaited disks has moved into the record that nodes get.

**What remains.** The unit could serve between the restore and the showing of that head, which was [mended later](restore-did-not-weigh-a-head-that-it-saw.md). A catalog that an earlier release wrote has none of this.
