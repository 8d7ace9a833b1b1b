# A volume's short last block, once lost, could never be written

An independent tester (a model) found it on real processes.

**How it showed.** A volume of `10MB` ends inside a block. Once that block was lost, or rotten on both copies, every write or trim that reached the end gave `EIO`, even one of the whole volume.

**Cause.** No client can cover the block, so each write needed its old content.

**Fix.** A write of all its bytes within the volume replaces it if it cannot be read. Padding every such write with zeros would let a connection from before a resize erase newer bytes.

**What is left.** The server goes by the size that the managers last told it. If it is cut off from them while the volume grows, and the block is then written further on and rots on every copy, such a write turns the rest into zeros in place of `EIO`.

**Test.** `TestALostLastBlockCanBeWrittenThoughTheVolumeEndsInsideIt` fails in its four cases without the fix. The tester's script passes in both its forms.

**Cost.** A write of part of a block looks the volume's size up.
