# The store's recovery: torn tails, rot and reused slots

## Telling a torn tail from rot

With one checksum for each journal record, a flipped bit in the last record looks like a write that
never finished. Dropping it would turn an acknowledged write into older data, silently. The options,
weighed and not measured against each other:

- Refuse only when a sound record follows the bad one. That leaves the last batch open.
- Write a commit mark after each batch. That is a second sync on each depth-1 write.
- Give each 512-byte sector its own checksum and batch number. A power loss leaves sectors old or new,
  so a batch with an old sector is torn, and one with only new and wrong sectors has rotted.

We chose the third. It takes 4% of the journal's bytes and one more copy of each small write. Each
sector also repeats the whole batch's checksum, since after a restart a new batch takes the number and
place of a torn one, and a second power loss could mix the two.

## Reusing a slot at once

A whole chunk is written straight to a free slot, and the journal can't restore it. If the journal
still holds a small write for that slot's earlier owner, a plain replay writes it over the new chunk.
Keeping freed slots until the next checkpoint would avoid that, but then a stream of overwrites either
forces checkpoints or holds room without bound. So replay takes two passes, and the second skips any
record whose slot the first saw freed later.

## Checkpoints that don't stall

The index of 12 TiB is 200 MB. A checkpoint freezes the 1 GiB regions that changed, and a later write
copies the one that it touches (16 KiB). Freezing all 12,288 regions took 1.7 ms. Only changed entries
are appended to the index file.

## Can the tests fail?

`TestCrashes` checks random ops against a model, and cuts the power or kills the process at random
steps of commits, checkpoints and recoveries. It passed at its first run, so we planted nine bugs, one at
a time, and ran the default 12 seeds.

| Planted bug | Seeds that caught it |
| --- | --- |
| Replay doesn't skip freed slots | 12 |
| A checkpoint doesn't sync the data files | 12 |
| … nor the checksums | 12 |
| … nor the index file | 12 |
| A whole chunk is written without a sync | 12 |
| A snapshot doesn't freeze its regions | 12 |
| A journal file is reused before its checkpoint ends | 5 |
| Recovery after a kill doesn't sync the journal | 2 |
| No folder sync between a rewritten index and its manifest | 0 |

The last one passed every test: the model's index is too small to be rewritten, and the test of
rewrites tried one crash a step. `TestIndexFileStaysSmall` now tries several at each step of a
rewrite, and caught it in 10 runs of 10. With no bug planted, 1,000 seeds of `TestCrashes` pass.
