# Read errors

## The problem

The store reported an I/O error and a wrong checksum alike. A copy job marked such blocks bad on its target, the log counted
that copy, and the move deleted the source. On a lab of release dfbefa1, the only copy's `pread` calls were made to fail for
20 s during a drain (`strace -e inject`). The move finished within seconds, `node remove` succeeded, and reading the volume gave EIO.

The same kind of fault was in three more places. An I/O error in the index file set the whole store aside. A client's read of an
only copy failed at the first error. And a scrub held a chunk's range while the secondary's read hung, until writes to it failed.

## What was chosen

- Reads are tried again for two thirds of the deadline. A copy job has that allowance once, not for each chunk.
- What is still unreadable is *missing* on the new copy, in its index, with a head since which it has not been written.
- A move to such a copy finishes, and the copy that leaves stays in the unit's `Sources`.
- The primary fetches missing blocks from any copy that ever reached that head, and a resync leaves such a copy's blocks alone.
- A read that has taken a quarter of `stall-after` also goes to the secondary, 16 at a time at most.

Rot with no other copy is treated like an I/O error, except that it is not waited for. Keeping a source needlessly costs one command.

## Turned down, on paper

| option | why not |
| --- | --- |
| Fail the copy job until the source reads | One dead sector keeps 2 TB on one copy. |
| Count the copy, but hold the move | When the source is dead, its rebuild is the move. Holding that leaves one copy. |
| Prove a stale block by its checksum | The checksum file is on the same failing disk. |
| Prove it by the chunk's version | A write to any other block of the chunk ends the proof. |
| Have the source record what it owes | It needs writes to a failing disk, and a second list to clean up. |

The price of the head: a chunk has only one, so blocks that go missing at different times take the later. A stale copy is then
not used for the earlier ones. Nor is it for blocks that were missing before an accepted loss. Both give errors, never old data.

## Figures

The same 20 s of errors now show 32 MiB as missing and refuse `node remove`. The drain ended 3 s after the errors did, and all 32 MiB read back.

Each read that waits for the disk, or is over 64 KiB, now has a goroutine and a timer of its own. For 40,000 cached reads of 128 KiB
(`qemu-img bench -d 16`, on a busy machine), the servers used 6.65 and 6.46 CPU seconds before, and 6.80 and 6.51 after.

## What went wrong

The first fetch loop took any repair for progress. A primary whose reads all failed was repaired from the secondary on every pass,
so it never paused: 3,810 reads of one chunk in 20 s. The scripted tests passed. It showed as random seeds that took 47 s instead of 5.
Only missing blocks count now.

The first test of a start with read errors passed without its fix, because the store had made no checkpoint and had no index to read.
