# Snapshots as layers

Copies protect against hardware. Nothing protects a master from `rm`, `mkfs` or ransomware: a permitted writer destroyed one in
half a second. A snapshot must be of one instant across a volume's units, copy nothing, stall a writer for under 42 ms, and cost
nothing where there is none.

Snapshots, locks, schedules and changed blocks are built, and so are [backup](backup.md), and [clones and rollback](clones-and-rollback.md).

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
- A stale copy is asked for a bad block by its chunk's number, which a merge changes. So a merge waits while a copy is stale, or a former
  one may have a missing block. It [goes the other way](../bugs/store/bad-block-stopped-every-merge.md) rather than copy a block that is bad.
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

### On a lab

`causeway bench wide --sets snapshots,layers --size 128MiB --duration 3s` ran twelve nodes and the clients on three cores, of a machine
whose load was 60 to 110. Each cell has three runs. In `layers`, at least the volume's size is overwritten across the 64 snapshots.

| MiB/s for each core | no snapshot | 64, of video | 64, of 4 KiB blocks |
|---|---|---|---|
| Cached 4 KiB reads | 124, 120, 134 | 133, 113, 120 | 135, 105, 118 |
| Cached video | 823, 669, 718 | 920, 683, 745 | **636, 482, 557** |
| Video from disk | 757, 686, 811 | **592, 565, 641** | **140, 138, 133** |
| Video writes | 275, 284, 229 | 266, 281, 246 | 242, 280, 217 |
| 4 KiB writes | 23, 27, 25 | 24, 27, 29 | 25, 28, 26 |

So writes and small reads are within 15%, and the bold cells miss it. Video from disk over video layers delivers 0 to 16% less, for a
fifth more CPU: a read across layers goes through the page cache. Over scattered blocks it delivers a third. At this size most writes land on
blocks that the top layer already has, so the store's table above is the better guide to first writes.

In the first run, video writes were half as fast with snapshots (351 and 288 MiB/s against 657). That run did its 4 KiB writes first. With the order
reversed the gap vanished. The likely cause is that a layer's slot is sparse, so blocks that first arrive at random lie at random in the file system.

| ms: median of 11 snapshots (worst) | the command | a writer's longest stall | with no snapshot |
|---|---|---|---|
| 1 unit, 32 GiB | 18, 22, 19 (31) | 3, 9, 3 (15) | 2, 8, 2 (11) |
| 16 units | 20, 24, 21 (27) | 4, 9, 3 (13) | 3, 7, 2 (10) |
| 256 units, 8 TiB | 24, 30, 23 (56) | 9, 13, 6 (28) | 6, 9, 3 (14) |
| 4,096 units, 128 TiB | 156, 125, 134 (445) | **82, 67, 80 (228)** | 9, 10, 5 (18) |

The last row misses 42 ms. With the machine's load near 10 it was 43 (54), and 256 units stalled for 4 (4). The stall grows with the units, at about 10 µs each here, where
three cores do the work of six servers. Whether separate machines divide it, as they should, was not measured.
At first every command took 106 ms: servers hear late of news that is only for their catalogs, and the command waits for those. An operator's entry is now urgent.

Deleting all 64 took 4.6 s (video) and 8.0 s (blocks), in one run. An editor at 1,000 IOPS on that volume waited for 18 and 28 ms at most.

## The control side

`control/snapshots` has the rules as a pure core, and `manager` makes the calls. A snapshot is two entries: the first gives it an ID, and the second its name.
Only the second carries the operator's request, so a new leader simply begins again.

- **Gateways are told nothing.** Each handshake already asks the leader, which now names the snapshot too. Putting the list in the volume's record would have sent
  hourly deltas for 9,000 volumes to 520 nodes. The price is that gateways cannot list snapshots. An iSCSI initiator that logs in to all that it discovers is better off so.
- **A probe comes first.** The plan was to retry a failed snapshot with a new ID and twice the hold. With one server dead, that would stall the other units' writers
  for up to a second each time. Now a round that parks nothing must succeed first. A late hold is ended at once, and tried again under the same ID, since no cut was sent.
  A hold ended at the next tick, up to 20 ms late. It now has a timer, so a leader that stops stalls a writer for 30 ms.
- **128 layers for 64 snapshots.** Merges wait while a copy is stale. With one bound for both, a dead server would have stopped a full schedule within an hour.
- **The unit chooses what to merge.** With one ID in each call, a new leader could ask about one snapshot for ever while the unit was merging another.
  So a call lists them all, and its answer also says how the unit's table differs from the log.
- **Restores and accepted losses share one rule.** Either marks the volume as doubted, until that call has been answered by every unit. Carrying each table in the
  inventories was the plan, and would not have served accepted losses. A layer that the log does not know is listed as `recovered-ID`. The plan called those unusable, but
  any units that have a layer cut it at one instant, so it is safe to read.
- **A log that has lost its end could delete a ready snapshot.** It has it as pending, gives it up, and tells the units before any server has shown it the loss.
  That was found by reading, and then reproduced. Deletions now wait until the servers of all current copies have been heard.
- **An `Incomplete` unit** refused cuts and never merged, for good, and a write to its top layer read back as `EIO`. Now only layer 0 has lost chunks, and a merge marks the rest of one as lost.

### Locks and schedules

A lock runs on the log's clock, as the trash does. A date would have been simpler to show, and any leader with a wrong clock could end it. A restored log's clock may be
ahead of the lost one's, so a catalog's lock is carried over as the time that was left. It is written anew each day, or a restore would begin a ten-year lock again.

`accept-loss` stays possible under a lock, since a unit may serve nothing without it, and it destroys nothing. `discard-aside` is refused instead, unless the copies that serve
have the whole snapshot. The log does not know which aside copy has it, so it refuses them all. A cluster with no spare server then stays on one copy until it gets one.

For a clock that races, two guards were weighed. Spacing the snapshots by the log's clock would skip some on a cluster that is often switched off. Instead all
are taken, and none is deleted before the log's clock agrees. A schedule's routine records no decisions: an hour of them would push out half of all that are kept.

## Changed blocks

`VOLUME@B` offers `qemu:dirty-bitmap:A` for each earlier A. The layers' masks already say that, so nothing is tracked. One `Map` answers for both of
a connection's contexts. It names A in its body, so no read or write carries a longer header.

A unit that lacks A gives an error, never "clean". One that the volume gained after A reports all that it has. The gateway tells the two apart by A's size, since a
restore can change a unit's `Born`. An `Incomplete` unit is all dirty.

## Tests

The store's crash test runs again with layers, relinks and tables in any order. Another keeps a whole image of each snapshot, and restarts between
the ops of merges. Of fifteen bugs planted in the layers, two were missed at first: the order in which a learner gets them, and
the wait after a trim. Each now has a test.

`sim/snapshots` and `outside` have writers on two gateways take turns while servers and leaders fail, and check that each snapshot is a prefix. In the random schedules
a snapshot is a read of the whole volume in the checked history, and must never change; 100 seeds passed. In the guest, ext4 and XFS pass fsck with every synced file.
Of twelve bugs planted in the later work, one was missed at first: a new layer that takes the number of one that an unfinished resync left behind.

## What is not built

- Nothing bounds the RAM of partial chunks but `capacity`, nor how many of a server's units merge at once but the copy rate.
- A read across layers [now goes straight to the disk](scattered-reads.md). Nothing gathers a scattered chunk but a merge.
- Every server's catalog has the whole list of each of its volumes. Schedules on thousands of volumes were not measured.
