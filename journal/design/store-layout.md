# The store's layout: journal plus in-place, or each block once

## The problem

A write has to be atomic with its checksum, its chunk's version, and its unit's head and writer table.
A journal gives that for one synchronous write, but writes the data twice. Writing it once, to a fresh
place, needs a map of where each piece went. The budgets were about 100 µs of CPU in the whole cluster
for a replicated 4 KiB write, and about 1.1 ms beside TLS for a replicated 1 MiB write, with RAM that
suits 12 TB a server.

All figures are from `BenchmarkWrite` with `-bench-mib 2048`: random overwrites, three runs of each
variant in turn, on ext4 (no file system journal) on a virtio disk, with other load on the machine. CPU
is the process's, and includes the closing checkpoint. It leaves out kernel threads, which flatters
the variants that use the page cache.

## Large writes: 2,000 of 1 MiB, depth 8

| Layout | MB/s | CPU µs a write | p50 ms | p99 ms | max ms |
| --- | --- | --- | --- | --- | --- |
| Journal, then in place (commit `1c4db1c`) | 781–820 | 797–851 | 8.5–8.9 | 18–21 | 19–26 |
| Once, through the page cache (`O_DSYNC` alone; not committed) | 2,333–2,603 | 370–416 | 3.0–3.4 | 4.0–6.3 | 17–22 |
| **Once, `O_DIRECT` and `O_DSYNC`** (restored by `a3eeed2`) | 2,238–2,463 | 188–213 | 3.3–3.7 | 4.8–5.2 | 7.6–8.4 |

Two journalled copies would cost 1.6 ms, over the budget by themselves. Direct I/O halves the CPU
again, and has a price: the first read of such a chunk comes from the disk, for 373 µs of CPU against
227 µs cached. Data that is read at once after each write gains little from it. An archive is mostly
not like that, and a secondary's copy is hardly read at all.

## Small writes: 200,000 of 4 KiB, depth 64

We did not build a store that writes small blocks once. It needs a map entry for each block: at even 4
bytes that is 1 GiB of RAM a TiB, against the 16 MiB that we measure with an entry for each chunk, or
else a map on disk and a second read. It needs compaction too. We measured its ceiling instead, with a
throwaway build that writes the log and the checksums' arithmetic but nothing in place.

| Layout | MB/s | CPU µs a write | p50 ms | p99 ms |
| --- | --- | --- | --- | --- |
| **Journal, then in place** | 249–257 | 11.8–12.0 | 0.53–0.58 | 3.7–4.0 |
| The same, with checkpoints that sync each file in one go | 247–258 | 11.1–11.7 | 0.54–0.60 | 4.0–4.6 |
| Log only: no block map, no compaction, not a working store | 531–594 | 5.1–5.3 | 0.31–0.35 | 2.5–3.3 |

So writing once could save at most 7 µs a copy, 14 of the 100, before paying for its map. We kept the journal.

Checkpoints feed the disk 2 MiB at a time, because we expected one large sync to stall the journal for
tens of milliseconds. On this disk it didn't: pacing takes about a tenth off p99, and the worst latency
was 10 to 26 ms with it, 10 to 23 ms without, and 6 to 24 ms with nothing to write back at all. We didn't find
the cause of those peaks. The pacing stays for slower disks, where it is unmeasured.

## What is left

Anything short of a whole chunk is written twice: 256 KiB writes cost 0.9 ms of CPU a MiB and reach 740
MB/s. Those that land on holes are [now written once](wide-loads.md#writing-first-writes-once), and [overwrites are not](store-cost-of-a-write.md#overwrites-of-part-of-a-chunk-were-written-twice).

## The rules for writes

- A **whole chunk** goes once, by direct synchronous I/O, to a free slot. The journal then takes its
  slot and checksums, and the old slot becomes free.
- A write of **256 KiB or more onto holes** goes once too, in the same way, to its chunk's own slot.
- Any **other write** goes into the journal, with others in one synchronous write. It is then copied
  into its slot, which the next checkpoint syncs in the background. An overwrite of up to 32 KiB first waits in RAM
  for up to a second, so that many are copied together. That takes at most 8 MiB.

Units that are waiting share the disk evenly, by bytes, so a busy one delays a quiet one by about one batch.
The store alone cannot see a disk that drops the journal's last batch after acknowledging it, or that drops both a small write and its checksum.
