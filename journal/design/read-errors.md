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
| Prove a stale block only by its checksum | The checksum file is on the same failing disk. |
| Prove it only by the chunk's version | A write to any other block of the chunk ends the proof. |
| Have the source record what it owes | It needs writes to a failing disk, and a second list to clean up. |

## One proof was not enough

At first the head was the only proof. The outside check wrote one block alone, made the only copy unreadable and let the unit be rebuilt.
The stale copy had the other 1,023 blocks, and supplied none, since one write anywhere leaves it below the head. Now any of three proofs will do:

| proof | holds when | fails when |
| --- | --- | --- |
| It reached the head | It fell behind after the blocks went missing | It fell behind before |
| Its chunk has the same version, now or as when the blocks went missing | The chunk was not written without it | Any block of the chunk was |
| The block fits the checksum of an up-to-date copy that cannot read it | The block was not written without it | That copy or its checksums are gone |

Checksums are not carried to the new copy, since its journal has no record for a checksum without data. So if the unreadable server
dies before the stale one returns, a chunk that was written in between stays missing as a whole.

The same check could not finish its rebuild with `rebuild-after=1s`. The job tried its reads for 10 s, the managers paused it after
10 s without progress, and each new job began the wait again. They also saw no progress until a byte was sent, and missing blocks are
no bytes. A job now waits for half of `rebuild-after` at most, and every chunk counts.

## Figures

The same 20 s of errors now show 32 MiB as missing and refuse `node remove`. The drain ended 3 s after the errors did, and all 32 MiB read back.

Each read that waits for the disk, or is over 64 KiB, now has a goroutine and a timer of its own. For 40,000 cached reads of 128 KiB
(`qemu-img bench -d 16`, on a busy machine), the servers used 6.65 and 6.46 CPU seconds before, and 6.80 and 6.51 after.

## What went wrong

The first fetch loop took any repair for progress. A primary whose reads all failed was repaired from the secondary on every pass,
so it never paused: 3,810 reads of one chunk in 20 s. The scripted tests passed. It showed as random seeds that took 47 s instead of 5.
Only missing blocks count now.

The first test of a start with read errors passed without its fix, because the store had made no checkpoint and had no index to read.
