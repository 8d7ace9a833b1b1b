# Stripes

A volume's units were each one range of it, so a clip lived on one server. On ports of 10 MiB/s, ten readers of one range got 10 MiB/s from 3, 12 or 30 servers.

## The map

`cluster.Layout` deals runs of bytes over a group of units, and starts the next group when that is full.

| option | why not, or why |
| --- | --- |
| Units of a few MiB | They gave one reader 131 MiB/s from 30 servers. But 2 TB would be more records than a cluster may have. |
| One stripe over all of a volume's units | Growth would move every byte, or need a list of segments that a restore must also find. |
| A hash of each run's number | A range of the volume would be scattered within each unit, so a trim takes a write for each run. |
| Reads from both copies | Twice one port at best, and nothing for writes or for filling evenly. |
| **Groups of a fixed width** | Three numbers, none of which depends on the size. Servers need none of them to serve. |

Two properties keep the rest small. A range of the volume is one range in each unit, so a trim or a block status takes one piece for each unit: a trim of 2 GiB is 12 writes and not 2,048.
A chunk is one range of the volume, so a kept file is still put back with one `dd`. Snapshots are layers of units, and needed nothing.

A default unit is cut so that the volume fills whole groups. A constant 32 GiB was the other choice, and lets a small volume grow with no new units. But then
`unit_size` times the units no longer comes near the size, which programs may assume. Volumes under 192 MiB get no stripes: their units of 16 MiB are short runs already.

The compiler found the one dangerous place. The check for units that lack a sibling's fence took a write's units to be those from its first byte's to its last's, which is false once a write wraps round a group.

## Choosing the default

`scripts/stripes.py ./causeway --stripe 1MiB --stripe-width 12` runs twelve servers with ports of 10 MiB/s each way, a 2 TB volume, and requests of 1 MiB that fio checks.
These are MiB/s, the worst to the best of three runs of `2eaadc73` that alternated with `ebe9bbfb`. Each lab had 6 cores of an AMD EPYC, and a tmpfs.

| run × width | a reader, 16 deep | 48 deep | ten readers of one range | a writer |
| --- | --- | --- | --- | --- |
| `ebe9bbfb` | 10 | 10 | 9 to 11 | 10 |
| None | 9 to 10 | 10 | 10 to 11 | 10 |
| 1 MiB × 4 | 33 to 37 | 38 | 36 | 38 to 39 |
| 4 MiB × 4 | 36 | 35 to 39 | 28 to 36 | 19 to 38 |
| 4 MiB × 12 | 53 to 56 | 77 to 80 | 70 to 77 | 43 to 46 |
| **1 MiB × 12** | **84 to 90** | 84 to 86 | 77 to 80 | 55 to 56 |

The aim was eight ports' rate for each. **A writer cannot have that:** every byte enters two of the twelve ports, so six is the limit, and it gets 5.6.
Ten readers get 7.7 to 8.0 in these runs of 4 s, and got 8.2 in one of 15 s. Readers could have twelve ports, and more depth gains nothing. Four wide they get all four.
A guess, not checked: with twelve, each secondary's confirmation queues behind its own replies.

On open ports the layouts were within about 20% of each other for a writer, and stripes were never slower for a reader. But the host took the cores away so often that the rates varied fivefold between runs, so that settles little.
It spoilt the stalls too, and they were taken in virtual time: `go test ./internal/testbed/sim/writes -run RideOutAFault -stripe-stalls -count 3 -v`.
Four readers and four writers each go on by 24 MiB a second, while six servers pause for a second and six lose the gateways, one after another.

| run × width | reads over 42 ms | writes over 42 ms | the longest stall, ms |
| --- | --- | --- | --- |
| None | 2 to 6 | 3 to 6 | 283 to 291 |
| 4 MiB × 12 | 9 to 11 | 6 to 12 | 290 to 292 |
| 4 MiB × 4 | 9 to 13 | 8 to 14 | 288 to 294 |
| 1 MiB × 4 | 14 to 16 | 15 to 18 | 291 to 294 |
| **1 MiB × 12** | 22 | 19 to 21 | 289 to 294 |

The least disturbed real run agrees for writes: 3 were late without stripes and 23 with, and the longest took 342 and 350 ms. Only 1 and 4 reads were late there.
It also had one write of 996 ms, with 4 MiB × 12, which was not traced.

**So stripes leave the longest stall as it is, but nearly every stream meets a paused server, where one in five did.** Longer runs halve that, because a slow stream may not come round to the server before it is dropped.
But they need 48 MiB in flight to use twelve ports, which few clients have. The default is 1 MiB × 12. The cure for the stalls is to shorten them, as no layout removes them.
Wider stripes were not tried: 9,000 volumes of one group are already 108,000 units.

The other cost is in a loss. The same number of bytes is gone, but from every large file of a group of up to 384 GiB.

## Restores

A catalog has the stripe with the other sizes, and a striped volume is in the catalogs of up to 24 servers. With no catalog:

- **Growth** was inferred from the last unit alone. A striped volume can grow in its first unit only, and the restore would then cut that data off. Every unit's end now counts.
- **`volume recover`** took the unit size from the volume's size. The default now depends on the release and on the servers, and the data does not show its layout. So the operator must state it, and the refusal names both usual ones.
  Sizes of units are printed exactly, since "31 GiB" typed back would serve the wrong bytes. Keeping the layout in each unit's store would spare the question, and is not built.

## Block status is dearer

It asks every unit of a group, and each maps up to 64 chunks, though QEMU wants one extent at a time. On a busy machine, `qemu-img map` of 8,000 extents took 20 s, against 16 s with `b302a5a5`.
Widely scattered data could cost up to twelve times as much. The next step is to tell the servers how many extents are wanted. The answer also waits out the deadline of an unavailable unit, and then ends before it.
