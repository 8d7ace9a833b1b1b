# Reading a deep clone

## The problem

A read of a [clone](clones-and-rollback.md) asked each generation in turn until one had the block. Four deep, that was five confirmed reads, and 3.6 times the CPU of a plain one. The aim was 1.5.

## Options

| option | what it showed |
| --- | --- |
| Ask all generations at once | Not built. It shortens the wait, and saves no CPU. |
| Each reply names its chunk's inherited blocks | Not built. It needs a new wire format, and teaches one MiB at a time, so cold reads of a large volume would gain nothing. |
| **The gateway maps a snapshot now and then, and keeps the runs that it leaves to its parent** | Chosen. One `Map` covers all of a unit with few writes, and servers need no change. |
| Remember the same of the clone itself | Rejected. It changes, and a gateway that had missed a new owner would give old data. So two reads are the floor. |

`gateway/ancestry.go` has the argument. A gateway keeps at most 4 MiB of runs, and makes one `Map` for 64 reads that pass through a snapshot. A `Map` stops at 1,024 extents.

## Each change alone

A volume of 384 MiB had four generations of clones, each with 1,000 scattered writes. The load was 4 KiB reads from disk at depth 32, on four busy EPYC cores.
Switches changed every 200 ms in one lab. Figures are µs of all nodes, and ratios are medians of 8 rounds.

| change | without it | with it | ratio |
| --- | --- | --- | --- |
| Passing over the ancestors that lack the block | 419 | 257 | **1.71** |
| The parent's read takes no goroutine, and reuses its piece | 179 | 169 | 1.08 |
| No secondary confirms a parent's snapshot again | 176 | 169 | 1.02, with quartiles of 1.02 and 1.14 |
| The last two together | 197 | 169 | 1.12 |
| All three | 381 | 169 | **2.27** |

The goroutine cost more than its creation: growing its stack was 6% of a gateway, and the pieces' garbage 10%.

Three alternate runs then gave 102, 93 and 103 for a plain volume, and 127, 145 and 143 four deep: **1.25, 1.55 and 1.39 times**. One deep gave 171, 154 and 140, so depth no longer shows above the noise.

Reads of 1 MiB gain less. Four deep with 3 writes in each generation, passing over gave 1.2, and they cost 1.2 to 1.4 times a plain read.
With 1,000 writes in each, nearly every MiB has blocks of every generation. Nothing is passed over then, and a read costs 2.3 times a plain one.

## A wrong guess

We thought that a snapshot's map never changes, since its bytes do not. But a flattening, or a write to part of a block, fills blocks beneath the clone's snapshots, and no gateway is told.
The bytes stay right. But if the first ancestor then lost both its servers, a read waited 15 s for blocks that the parent had.

Ending such a read once its unit counts as away still took a second. It now ends when every current copy is silent, and the story allows 100 ms.
To end it when only the primary is silent would have restarted its hedge, and so lengthened every ordinary stall.

## What is left

- With more than half a million runs, a gateway keeps forgetting them all. Reads then cost what they did, and a `Map` for each 64.
- A large read is copied once for each generation that has a block of it, which is a fifth of the gateway in the worst case above.
- Writes to part of an inherited block, block status and flattening still ask each generation.
