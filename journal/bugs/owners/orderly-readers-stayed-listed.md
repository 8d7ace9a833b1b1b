# Readers that left a shared volume in order locked untagged tools out

**Found by** an independent tester (a model), with stock `qemu-io`.

**How it showed.** Two untagged readers were open while a third tool on their host wrote. All three disconnected in order. After `volume set --shared=false`, no client with only an address could write.

**Cause.** A first write marked the connections that it replaced as lost, though they were open. Lost connections of one identity share one entry, which no goodbye ends.

**Fix.** A replaced connection has a mark of its own, `Ousted`, and keeps its entry until it really ends.

**Test.** `sim` `TestASharedVolumeForgetsUntaggedReadersThatLeaveInOrder`.

**Cost.** One more field in the managers' snapshot. Speed was not measured.
