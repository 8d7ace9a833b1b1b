# Repairing a block from a deputy's log

## The problem

While a [deputy](the-deputy.md) stands in, each write is on two disks: the only copy's, and the deputy's log. But only a relief and a restarted primary read that log.
A story stopped one server, wrote a block, and flipped a bit of it on the other. The refill could not read the block, listed it as missing, and ended. That deleted the log, which had the last good bytes.
So one bad sector lost an acknowledged write.

## The options

Only the last was built. The others were rejected on reading the code.

| option | what is wrong with it |
| --- | --- |
| The returning copy applies the whole log before its refill. | Every rejoin pays for the log, with each overwritten block many times. A copy that has forked or has an empty disk cannot apply it, nor can a rebuild's target. Reads fail until the copy returns. |
| It does so only once its refill has met a bad block. | It is half filled by then, so it would have to [mend](mending-from-the-log.md) itself in the middle of a session. The other faults remain. |
| The log is kept while blocks are missing. | That keeps the bytes, and still needs somebody to read them. |
| The primary asks its deputy, as it asks any other holder of a bad block. | Each entry of a log takes 32 bytes of memory, in place of 16. |

Clients' reads, the scrub, merges and refills already share one repair, `readRepair.restore`. So one more question there serves them all, and is asked only once a block is bad.
The log seemed to last long enough with no new rule, since a refill reads every block that the returning copy lacks. That is false if the deputy does not answer just then.

## Which write counts

The deputy walks its log backwards, in memory, and reads only the entries that it gives. A block's first hit decides it: a write gives its bytes, and a trim gives nothing.
A merge that moved a whole chunk makes the walk go on in the layer that the chunk came from. A partial write is logged as whole blocks, and a rollback as ordinary changes, so neither needs a rule.
An entry that has rotted gives nothing, and no earlier write takes its place.

The primary does not take the log's word that it is complete. It may lack writes in flight, or be on an old disk. So its blocks count as a stale copy's do:

- **They fit the primary's checksum.** That alone passes the first story. It loses every logged block under a rotten sector of checksums.
- **Or the log's last change to the chunk has the version of the primary's chunk.** A client's read can miss this proof while other blocks of its MiB are being written. A refill or a scrub holds the whole chunk, and cannot.

Asking whether the deputy's session was level, in place of the version, would have rested on the state of two processes at once. A version is a fact about the data.

## Measured

In a lab of four servers, one copy was killed, and fio overwrote 32 MiB three times. The other server was stopped, and its checksums and one data file were filled with noise.
Both were started beside 1,000 writes a second. The unit was whole after 0.4 s, with all 32 chunks repaired, and the refilled copy alone then gave the right bytes.

## What the tests found

- The first story of rotten checksums passed without the proof by version, since the store's journal still had the writes. It now waits for a checkpoint, and fails without that proof.
- About twenty stories of stale copies and kept files needed a lost block, and the deputy saved it. They now turn deputies off. One more still passed, and no longer tested anything.
  A build that printed each block which a deputy gave showed that no other had gone the same way.

## What is left

A deputy that fills, restarts or stays silent is dismissed, and its log was then deleted, so rot that nobody had found by then was still lost. [Closed logs](closed-logs.md) ended that.
