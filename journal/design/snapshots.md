# Snapshots as layers

Copies protect against hardware. Nothing protects a master from `rm`, `mkfs` or ransomware: a permitted writer destroyed one in
half a second. A snapshot must be of one instant across a volume's units, copy nothing, stall a writer for under 42 ms, and cost
nothing where there is none.

The servers' half is built. No manager calls it and no command exists, so no unit has a layer. The last section says what is next.

## Layers

An earlier trial kept up to four slots in each chunk, with reference counts. That caps the snapshots, and a resync has to keep the
sharing. Instead **a layer is a 2 TiB window of the unit's offsets**, and layer 0 is the unit as it always was. Each slot still has
one owner, so versions, digests, change logs and missing blocks work unchanged, and nothing migrates. Resyncs, moves, the scrub and
repair needed only wider bounds, one more mask, the table in the seal, and holds that ignore the layer.

A snapshot begins an empty layer, and is all the layers below that. In a layer a block is stored, zeroed or a hole. Its **owner** is
the highest layer in which it is no hole. `Store.Locate` turns a range into runs by owner, and each run is an ordinary read. So a bad
block cannot fall through to older data, and repair needs no case for layers.

The owners of the live unit are kept in RAM (`store/stack.go`), so a read looks into one layer. A chunk with one owner shares a
constant table and costs 8 bytes, and any other costs 256 more. Only the reads of a snapshot walk the layers. A walk for every read
was not built: one lookup in a sparse region takes about 0.3 µs, so 64 would be several times a cached read.

## The cut, and what the model found

The leader asks every unit to **hold**: it parks writes, and answers with its term and head. When all have answered, each is told to
**cut**, and does so only if it is still there. The timer only makes success likely. `replica/layers.go` has the argument.

The design said that deleting a failed snapshot always moves the head, so that a late cut fails. `model/snapshot.pml` refuted that
after 210 states: a deposed leader's *hold* can be late too, and then sees the moved head. Its cut begins a layer that the log has
forgotten, and that nothing would delete. So the table stores the newest snapshot that the unit has begun or deleted, and begins none
up to that. The price is that of two snapshots under way on one volume, the earlier can fail and need a new ID.

At first the model missed the planted bug of comparing heads without terms. With one writer, the write that takes a lost head is the
same write. A fence, which moves the head and writes nothing, exposed it. The model also had a bit for the hold. A hold may end
at any time and so forbids nothing: without it and with one failover, the search takes about 20 s on a busy machine.

## Deleting

The design copied each chunk of the deleted layer into the one below. For video that rewrites all that was ever recorded after the
snapshot, and needs room on a disk that is probably full. Both layers are in every remaining snapshot or in none, so blocks may go
either way. `PlanMerge` copies whichever is fewer: the upper blocks down, or the lower ones that still show up. In the second case
`Relink` then moves the slot in the index. For that a checksum's key leaves out the layer. A chunk that was written whole, or for the
first time, copies nothing and needs no room. At worst half a chunk is copied. A merge uses ordinary writes and trims, which
take heads: a change that took none would be missing from the tail that three copies replay.

- While the top layer merges, writes go below it unless it has their chunk. The store lags what has been ordered, so writes wait for
  one sync after the mark, and after a trim of whole chunks.
- A stale copy is asked for a bad block by its chunk's number, which a merge changes. So a merge waits while a copy is stale, a block
  is missing or a source is kept. It also waits for a block that is bad, unless that is known to be lost. A write to the block ends that.
- A learner may lack the chunk that is relinked, so it is sent both chunks.

## Trims

The first form gave every trimmed chunk an entry with no slot. `fstrim` would then cost about 110 MB of RAM for each TiB of *empty* space,
in each layer, and one op needed a limit. Now a whole chunk is zeroed only if a layer below has it. That depends on the copy's other
layers, so a learner that still needs one of those is sent the chunk again. Each chunk above layer 0 counts as one block against `capacity`.

## Speed

These are the store alone, on 256 MiB and three cores of a machine whose load was about 100. So writes are given in CPU time.
Each cell lists all its runs. The builds took turns.

```sh
go test ./internal/storage/store -run XXX -bench 'CachedRead|Write/|Layered' -bench-mib 256
```

| no snapshot, µs | before | with layers in the code |
|---|---|---|
| Cached 4 KiB read | 2.42, 2.28, 2.58, 2.23 | 2.20, 2.28, 2.83, 2.05 |
| Cached 1 MiB read | 268, 244, 249, 278 | 246, 267, 254, 241 |
| 4 KiB overwrite | 17.4, 17.6, 16.4, 16.0 | 17.6, 16.9, 17.0, 15.5 |
| 1 MiB overwrite | 254, 260, 287, 224 | 262, 239, 251, 258 |

After each of 64 snapshots, a sixty-fourth of the unit is overwritten at random, in pieces of one size.

| µs | no snapshot | 64, of 1 MiB | 64, of 256 KiB | 64, of 4 KiB |
|---|---|---|---|---|
| Cached 4 KiB read | 3.10, 2.46, 2.65 | 3.20, 2.72, 2.49 | 3.37, 2.74, 2.98 | **3.76, 3.43, 3.81** |
| Cached 1 MiB read | 285, 219, 285 | 301, 257, 247 | 291, 253, 274 | **580, 579, 684** |
| 4 KiB write | 15.0, 13.4, 16.5 | | | **21.7, 21.4, 22.0** |
| 256 KiB write | 285, 276 | | 258, 248 | |
| 1 MiB write | 203, 200 | 206, 255 | | |

The target was 15%. A unit with no snapshot loses nothing that shows. Large pieces are within it or within the noise: two earlier pairs
of 1 MiB writes gave 261 against 199, and 212 against 238. **Scattered 4 KiB overwrites miss it**, by 42%, 104% and 45% at the median.

- A small read pays 1 µs, mostly in the index and the checksums, since there are 64 times as many chunks.
- A large read becomes about 200 reads of one block. From a disk that will be far worse, and it was not measured. Only a merge mends it.
- A small write is the first to its block in the layer. So it goes to its file at once, where an overwrite is held in RAM. One snapshot costs about as much as 64.

A whole cluster spends about 44 µs of CPU on a cached 4 KiB read, 195 on a 4 KiB write and 2,100 on a cached 1 MiB read. By that the
three would add 3%, 7% and 14%. That is computed, and not measured.

## Tests

The store's crash test runs again with layers, relinks and tables in any order. Another keeps a whole image of each snapshot, and restarts between
the ops of merges. `sim/snapshots` makes the leader's calls itself, and checks under failing servers that each snapshot is a prefix
of one writer's changes. Of fifteen bugs planted in the code, two were missed at first: the order in which a learner gets the layers, and
the wait after a trim. Each now has a test.

## What is not built

In this order. Offer nothing before all of it holds.

1. **The log**: snapshots that are `pending`, `ready` or `deleting`, with their sizes, names and locks. An ID is its entry's epoch.
2. **The leader's rounds**, with `wire.KindSnapshot`; `sim/snapshots/leader_test.go` shows them. After a refusal or under a new leader, delete, and try again
   with a new ID and twice the hold. Repeat `DeleteSnapshot` until all units agree. Refuse while a server is over `full-percent`. A hold that no cut ends lasts up to one tick more.
3. **Accepted losses.** An `Incomplete` unit refuses a cut and never merges, and judges a read by layer 0 alone. Its earlier snapshots must give
   `EIO`. An accepted older copy may lack a snapshot, and then answers `Busy` for ever if that is above its newest. A file of kept blocks names its layer, and the runbook does not.
4. **Restores.** `Holding` and the catalog lack the table. After a restore, IDs must begin above every unit's newest.
5. **The export** `VOLUME@SNAPSHOT`, which only has to set `wire.IO.Snapshot`. Then commands, schedules and status, which must name a merge that waits.
6. **Costs.** Nothing bounds the RAM of partial chunks but `capacity`. A trim takes the index's lock for each chunk that it hides. A read across layers goes
   through the page cache. A merge does one chunk at a time. The stall of a cut is not measured on real processes.

Backup can use `Store.Written`, which no call offers yet. Clones need trims that zero in layer 0 and hide a parent, and rollback needs its epoch in the table.
