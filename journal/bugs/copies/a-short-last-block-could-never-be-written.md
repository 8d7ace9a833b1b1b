# A volume's short last block, once lost, could never be written

An independent tester (a model) found it on real processes.

**How it showed.** A volume of `10MB` ends inside a block. Once that block was lost, or rotten on both copies, every write or trim that reached the end gave `EIO`, even one of the whole volume.

**Cause.** No client can cover the block, so each write needed its old content.

**What failed.** We let a write of all its bytes within the volume replace the block if it could not be read. Padding every such write with zeros would have let a connection from before a resize erase newer bytes.
That passed the tester's script, but first [zeroed clones' blocks](a-last-sector-zeroed-a-clones-block.md). With that mended, the server still went by the size that the managers last told it.
By reading: if it is cut off while the volume grows, and the block is then written further on and rots on every copy, such a write turns the rest into zeros in place of `EIO`. A wrong answer is worse than this error, so the fix was undone.

**Fix.** The same rule, but the server first has the leader confirm the size, while the write holds the block (`server/ends.go`). No volume shrinks, so nobody has then written beyond it.
The gateway cannot do that in its place: its padded write could land after a later resize.

**Tests.** `TestALostLastBlockCanBeWrittenThoughTheVolumeEndsInsideIt` and `TestALostLastBlockIsNotReplacedWithoutTheManagersWord` fail without it.

**Cost.** One call to the leader for such a write, which needs level 7. Every write of part of a block looks its volume's size up.
