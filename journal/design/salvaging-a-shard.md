# Rebuilding a shard round a lost block

## The problem

A shard answers only if its rows' hashes add up to its [digest](archives.md#what-makes-a-shard-trustworthy). After three lost disks and one bad block, a row's hash cannot be known.
So no new shard could ever match, and one lost block of 4 KiB left 256 GiB with nothing to spare. The snapshot was the way out, until [shedding](shedding-to-an-archive.md) took that away.

## The options

Only the last was built.

- **Every shard keeps every row's hashes.** That is 2.8 MiB a shard, and a second kind of data to build, scrub and move.
- **A hash that is linear over the code's field.** The missing hash could then be decoded from the others, which are in the index even when a block has rotted. But a client could write data whose hash is zero, unless it had a secret key, and it would cost about eight parities.
- **The builder supplies the missing term.** The digest then checks none of the shard's rows.
- **The same, with another check in the digest's place.** A second gateway decodes every row again, and sums up the hashes. The server takes the missing term only if its own rows have that sum.

That costs a second reading of the set, and only in this case. The row keeps its other 255 blocks.

Blocks are given up only while no server of the set is merely away, and only if every shard that the leader counts has answered.

## A wrong turn

A mend at first gave such a row its true hash. With two such rows, mending one made the shard incomplete until it had been summed up again.
That would have taken three shards away for hours in order to regain one block. The row now keeps its stand-in version, and only the parity checks it.

## Bad blocks beside a lost one

A row was mended for all of its damaged shards, or for none. So one lost block kept every other bad block of its 8 MiB from being repaired, and three absent disks then made those unreadable too. There were two causes.

- **Shards that had the lost block waited for those that lacked it.** Each target now gets its row if that can be decoded. This alone passed the story that found the fault.
- **A shard that lacked it could take no other block,** since a complete shard takes only a whole row with the right hash. It is now sent what can be decoded, and takes a block only if that fits the block's stored checksum, or equals the bytes under a rotten one.

Storing such a row as a salvaged one would have changed its version, which is the wrong turn above. Taking the blocks unchecked would have let one gateway's bad memory into a shard, where no hash could find it.
So a block stays bad if both it and its checksum are gone, and its own shard has a lost block in that row. Reads still decode it.

## What is left

A disk that was declared lost may turn up with the missing block. Its shard is kept as surplus, but is not read while the new one is in place.
