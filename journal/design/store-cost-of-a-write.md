# What a write costs a server

## The problem

At `541eb71` a replicated 4 KiB write cost the two servers 120 to 155 µs of CPU. A fifth of the profile was threads changing places, and a tenth the runtime's monitor.
Both come from calls that may block: the journal's synchronous write, and the two `pwrite`s that put a block and its checksum in place.

The figures are from the fio loads of `scripts/fio-loads.sh`, 3 or 4 s each, with the whole lab on 8 cores of a 32-core Xeon. Other work shared its memory and its
disk (ext4 without a journal, on virtio), and moved the results by a quarter from one minute to the next. So builds were run in turn. "Servers" is their CPU time
for each request. "Kernel" is that of all the machine's kernel threads, to see whether work only moved there.

## Small writes: a commit with no call that can block

Two changes (`c32f3e1`), which need each other, since one blocking call is enough to wake the monitor:

- **Small overwrites wait in RAM**, and another thread writes up to 1,024 of them in place, sorted, for one loan of its processor.
- **The journal is written with `io_submit`**, and the committer waits for an eventfd in Go's poller.

| one run each, the machine at its quietest | servers µs | kernel µs | context switches | IOPS | p50 and p99 µs |
| --- | --- | --- | --- | --- | --- |
| 4 KiB writes at depth 32, before | 133 | 10.5 | 2.5 | 20,200 | 3,064, 39,059 |
| with held blocks | 107 | 7.8 | 2.2 | 30,800 | 2,540, 7,897 |
| **and `io_submit`** | 76 | 8.1 | 0.7 | 35,900 | 1,974, 6,914 |
| 70/30 zipf, before | 72 | 7.8 | 1.3 | 38,800 | |
| with held blocks | 52 | 3.2 | 1.2 | 66,200 | |
| **and `io_submit`** | 38 | 4.2 | 0.4 | 79,600 | |
| Depth 1, with held blocks | 497 | 34 | 18 | 1,800 | 528, 840 |
| **and `io_submit`** | 316 | 89 | 7 | 1,990 | 461, 807 |

The two "before" rows were taken some minutes earlier, with signs of a busier disk, and probably flatter the change. With a load average of 20 to 90, five runs of each in turn (seven at depth 1) gave less:

| servers µs | before | after |
| --- | --- | --- |
| 4 KiB writes at depth 32 | 122–156 | 91–126 |
| 70/30 zipf | 63–75 | 45–55 |
| Depth 1 | 703–984 | 401–580 |

The aim was half, and it is missed. Some of the saving does move: a kernel thread now runs the sync, which is a third of the saving at depth 1 and little at depth 32.
That thread is bound to one processor. On the overloaded machine, depth 1 had a p99 of 2.6 to 4.5 ms with `io_submit` and 1.7 to 2.6 without, in four runs each.

**`io_submit` can block too.** It is a raw call, so it would hold the node's only processor, and a slow disk would look like a dead server. `RWF_NOWAIT` does
not cover a frozen file system, nor, as far as we know, ext4's logging of the file's time. So a write is asynchronous only if the last one ended under 50 ms ago, and none in 5 s
took longer than that. A freeze that strikes a busy server can still pause it.

We broke six conditions of the held blocks in turn. The tests caught each, and `TestCrashes` alone caught four.

## Large writes: huge pages

The store is only a quarter of a server's cost for a 1 MiB write. Much of the rest, and the store's checksums, is passes over memory that is not in the cache:
CRC-32C takes 45 µs a MiB hot and 213 cold. Asking for huge pages under buffers of 256 KiB or more (`d30c792`) helped every node:

| 1 MiB requests | servers µs | gateway µs | a second |
| --- | --- | --- | --- |
| Writes, before (four runs) | 2,896–3,073 | 1,065–1,201 | 632–710 |
| **after** | 2,391–2,656 | 892–986 | 847–1,046 |
| Reads, before (two runs) | 1,008–1,112 | 868–939 | 2,102–2,275 |
| **after** | 886–906 | 782–785 | 2,496–2,650 |

## What did not help

- **Holding a commit back to gather a larger batch** (`0d2ce48`, removed in `c1e970b`). Waiting up to 1 ms for as many ops as the last commit saw halved the disk's flushes.
  The servers' CPU stayed the same (76 µs a write, 36 and 37 in the mix), and depth 4 fell from 7,000 to 5,300 IOPS. Always waiting 2 ms cost 90 µs, and halved depths 4 and 16.
- **`io_submit` for whole chunks** (not committed). Context switches fell from 18 to 12 a write. The servers saved about 3%, and kernel threads took about half of that.
- **Checksumming in `Submit`**, in the hope that the data was still in the cache (`df0fde0`, removed in `2a3cae1`). For 1 MiB it was not: 9% of the profile either way.
- **Holding first writes too** (not committed). `bench wide --sets thin` gave 24 to 26 MiB/s a core with it and without.

## Overwrites of part of a chunk were written twice

Large ones are now [written once](overwrites-once.md).

| servers µs, two runs each | 64 KiB | 256 KiB |
| --- | --- | --- |
| As it is | 423, 514 | 1,254, 1,481 |
| Held like small ones, with one copy fewer (`df0fde0`) | 438, 446 | 1,266, 1,341 |
| The same, and put in place by direct I/O | 506, 416 | 1,467, 1,308 |

The differences are within the noise, and the gateway's cost moved with them. Direct I/O had the best p99 (8–10 ms against 11–18 at 64 KiB), but empties the page cache.

To see what writing once could give, a throwaway build wrote straight over the old blocks, which is not safe. At 256 KiB the servers took 940 to 1,070 µs against
1,460 to 1,610, for 2,800 writes a second against 1,700. At 64 KiB they took 430 to 510 against 470 to 510. We worked out two safe ways to that, and built neither:

- **A second slot for a chunk**, with a mask to choose between them. Left alone, the old blocks double the room. Punched, they make each write allocate, at about 200 µs a copy, which is most of the gain.
- **A slot for each quarter of a chunk.** It needs no more room, but helps only whole aligned quarters, and multiplies the index of a rewritten chunk. Each later read of that chunk is up to four reads, and an archive mostly reads.

## What is left

Of a server's time for 4 KiB writes at depth 32, the commit is now 20%, the checkpoint's write-back 12% and the writes in place 11%. Each checksum is still a `pwrite` of its own, within that 11%.
Most of the rest is the network. At depth 1 a write is a data write and a flush on each server, and the chain of wake-ups between four processes.

## The store alone

Measured on ext4 on a virtio disk, in a 32-core virtual machine that had other load:
`go test ./internal/storage/store -run '^$' -bench .`

| | |
| --- | --- |
| Empty store | 3.5 MiB of disk, 9 KiB of RAM, 25 file descriptors (for any number of units) |
| RAM for each TiB of full chunks | 16 MiB |
| RAM for each million chunks that have holes | 112 MiB |
| Checksum cache | at most 64 MiB, for 64 GiB of data; a miss adds one read |
| Opening an index of 12 TiB, from the page cache | 1.0 s |
| Replaying 128 MiB of 4 KiB writes | 0.3 s |
| 4 KiB write, depth 1 | 91 µs at p50, 185 µs at p99 |
| 4 KiB random write, depth 64 | 62,000 a second, 12 µs of CPU each |
| 256 KiB write, depth 8 | 740 MB/s, 0.9 ms of CPU a MiB |
| 1 MiB write, depth 8 | 2,300 MB/s, 0.2 ms of CPU each |
| 4 KiB cached read | 1.9 µs, one system call |
| 1 MiB read | 0.23 ms cached; 0.37 ms of CPU from the disk |

The write figures date from before `c32f3e1`, which began to hold small overwrites in RAM. The CPU figures count the server's process, and not the kernel's own threads.
