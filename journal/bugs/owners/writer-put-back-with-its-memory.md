# A writer that was put back with its memory lost writes

**Found by** an independent tester (a model), who saw by reading that a workstation which is put back to a snapshot of its memory uses its write numbers again, under one generation.
A developer then showed it with the package in an emulated guest: a write, `savevm`, a write, `loadvm`, and four more writes. All four were acknowledged, and the first read as zeros.
A gateway numbers its plain clients' writes with the same code.

## Cause

A unit knew a repeat by its generation and number alone. It acknowledged the numbers that it still remembered without storing anything.
It refused those below the low-water mark, but the writer took that for one failed write, and counted on until it came to the remembered ones.

## Fix

The writer gives each write a mark with its number: 32 bits of a hash of its kind, range, data and moment. Both copies keep the mark with the number, in the journal, the index and a resync's seal.
A number that has landed with another mark is refused, as one below the low-water mark is. A trim that is ordered by halves checks every half first, since it used to pass over any that was not fresh.

A true repeat cannot be refused. The mark is made once, and travels in the stamp, which every attempt and every relay copies. No server computes one.

Neither refusal can meet a write that its writer still waits for, unless another history of that process has written. So the writer then refuses its client for good, with `EPERM`, and logs why.
It takes no new generation: that would let a file system write on from a cache that is known to be old. A client that connects afresh writes as usual.

## What was not taken

- **A random mark.** The generator is put back with the rest of the memory.
- **A checksum that the primary computes.** It cannot tell a new write of the same data from a repeat, and on a shared volume another client may have written the block between the two.
  The moment tells those apart. Writes that differ do not depend on it.
- **CRC-32C of the data.** That was the first version. All blocks that end in their own CRC have the same one, and file systems write such blocks.
- **Distrust of a "duplicate" answer to a first attempt.** The links of a machine that was put back are dead, so its first attempt is the one that is likely to be lost.

## What remains

Two different writes have one mark once in 2^32 times.

The client's cache is still old, and nothing invalidates a client's own cache. It is caught only when it uses a spent number. Until then it can write to units that it had not written since the snapshot, and it is not caught
if it is given a new generation first, as after a fence. Those writes are stored, and every read is fresh. A guest that is put back behind a plain NBD connection is in the same position. The manual still says to unmount before a snapshot.
`TestAWriterThatIsPutBackWithItsMemoryIsRefusedByItsOtherUnits` shows this, and was then expected to fail. A later fix made it pass.

No fix is possible while a unit serves without the others. Take two runs: in one the writer wrote to unit A and was put back, and in the other it never wrote. Its memory is the same in both, and so is all that unit B has seen.
B must take the next write in the second run, so it takes it in the first. Only A knows the difference, and the gateway that carried the write, which may be dead.
A broken link is no sign, since every failover has one. To ask every unit after each would let one absent unit stop its whole volume. A jump of the clock is no proof, and need not happen. A hypervisor's generation ID would tell, but only where there is one, and only after writes may have left.

## Tests

`TestAWriterThatIsPutBackWithItsMemoryIsRefused` and `TestEveryCopyTellsARepeatFromAnotherWriteWithItsNumber`, in the simulation, where an impostor makes the forgotten writes.
`TestOnlyTheWriteThatLandedIsADuplicate`, `TestWritesThatDifferHaveDifferentMarks`, and the replica's transcripts `writes` and `incomplete`. The store's model test now gives its writes marks.
In the guest, all four writes now fail, and a write after connecting afresh is stored. A gateway's machine was not put back on real processes.

## Cost

Four bytes in each request, each change that is sent to a follower, each write's record in the journal, and each number that a unit remembers.
The writer hashes what it writes: 0.55 µs for 4 KiB and 125 µs for 1 MiB, on a busy machine. That limits one connection, or one program behind `attach`, to about 8 GB/s. Throughput was not measured.

**Later.** [Signed counts](../../design/signed-counts.md) stop such a process as soon as it meets any peer that remembers it.
