# A hole passed for a proven block, and zeros replaced sound data

An independent tester (a model) found it on real processes.

**How it showed.** A primary's disk fails to read during a rebuild, so its partner lists those blocks as missing. The primary is then cut off while a snapshot is deleted.
When it returns, with a disk that reads again, one block reads as zeros on both copies, and `status` is clean. If the block had rotted, its `EIO` turns into zeros.

**Cause.** The cut-off primary had moved one more chunk down a layer than its partner. The partner asked for the missing block under the old number.
The old primary had reached the head since which the block was unwritten, so it called the block proven, and read its absent chunk as zeros.
A merge moves a block without writing it, which that proof had not allowed for.

**Fix.** A copy proves, and in a resync holds on to, only blocks that it stores. It also names the other layers in which it stores them, and the primary takes from there what fits a checksum.
A server of the last release still proves holes, so zeros from one count only if they fit a checksum.

| option | for and against |
| --- | --- |
| Only stop proving holes | A review (a model) ran this: the zeros became `EIO`, and the sound block was still lost. |
| Work out from both tables where the block went, and prove it there | Needs no checksum. But a half-filled copy's table need not describe its chunks, and a wrong guess serves wrong bytes. Not built. |
| **Look in every layer, and go by the checksum** | Cannot be wrong. Where the checksum is lost too, the block goes to a kept file. |

**Tests.** `TestAPrimaryThatIsCutOffInAMergeSuppliesTheBlockThatItMoved` and `TestAPrimaryThatIsCutOffInAMergeTurnsNoRottenBlockIntoZeros` read zeros without the fix. The tester's script passes with it.
The tests' first form had 64 chunks and showed nothing: the copy rate allows a burst, in which the whole merge ended. No test has a donor of the last release.

**Cost.** One more call for each layer that differs, only for a bad block. Two optional fields on the wire, which the last release ignores.
