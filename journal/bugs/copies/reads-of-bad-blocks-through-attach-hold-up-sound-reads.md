# Reads of bad blocks through attach hold up sound reads

This bug was left open, and [mended later](../overload/bad-reads-kept-attachs-room.md).

**Found by** an independent tester (a model), on real processes.

**How it shows.** The other copy is away, and the disk is fast. Through `attach`, a sound read waits 7.7 s behind 32 reads of 1 MiB that each meet a bad block, and 15 s behind 80. It gets `EIO` behind 480, or behind 16,000 of 4 KiB. At a gateway it waits under 1 s.

**Cause.** The gateway keeps each such read for its whole turn of 2 s. Until then `attach` does not know that the read awaits a copy, so the read keeps its room in a flow of 8 MiB.

**What was tried.** In `dispatcher.replied`, the gateway gave a forwarded piece's first `AwaitsCopy` back at once. On real processes, in one run each, the sound read then waited at most 1.2 s in the cases of 80, 480 and 16,000.
In the case of 480 the last error came after 30 s. In the simulator the wait fell from 9.9 s to 1.9 s, and we did not find what the rest was.
The change was taken out. `attach` marks a gateway as failed for each piece that it gives back, and the gateway's turn is what paces that. What the faster pace does to the choice of gateway was not tested.

**Test.** `TestReadsOfABadBlockThroughAttachHoldUpNoSoundRead` was then expected to fail. A later fix made it pass.

**Cost.** No fix, so no cost.
