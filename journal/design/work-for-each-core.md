# Work for each core: where it stands

The steps have their own entries: [the cipher](vector-cipher.md), [calls to the disk](disk-calls.md), [overwrites](overwrites-once.md), [large buffers](large-buffers.md),
[small requests](small-requests.md) and [reading ahead](read-ahead.md). **Together they missed every target,** and [two later steps](#each-lead-alone) are likely to meet only one. The build below also has the gateway's scheduler, hedged reads and the [cap on clients' segments](client-segments.md). Those were not timed alone here.

## Beside b302a5a5 and Vitastor

These are µs of servers and gateways for each request, and b302a5a5's divided by them in each round. They are medians of five rounds of fio, 1 s each, in random order.
All ran on four cores of a Xeon (Emerald Rapids, with AVX-512) whose load was 140 to 240, on one shared disk, with three filled volumes of 256 MiB.

| load | b302a5a5 | now | ratio | target | Vitastor | its ratio | a second: b302a5a5, now, Vitastor |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4 MiB reads from disk | 7,655 | 5,028 | 1.42 (1.40–1.52) | 1.8 | 6,348 | 1.12 (1.02–1.25) | 358, 414, 316 |
| 1 MiB | 1,731 | 1,262 | 1.37 (1.29–1.49) | 1.8 | 1,590 | 1.14 (1.06–1.28) | 1,187, 1,231, 1,346 |
| 256 KiB | 487 | 374 | 1.30 (1.28–1.47) | 1.7 | 409 | 1.17 (1.13–1.36) | 5,020, 5,423, 5,725 |
| 1 MiB writes | 3,851 | 2,624 | 1.49 (1.26–1.63) | 2.1 | 3,242 | 1.26 (1.13–1.30) | 554, 684, 529 |
| 256 KiB overwrites in order | 1,504 | 827 | 1.77 (1.69–2.03) | 3 | 693 | 2.10 (2.05–2.41) | 1,147, 2,158, 2,267 |
| 4 KiB reads from disk | 70 | 65 | 1.07 (1.03–1.16) | 1.4 | 37 | 1.97 (1.40–2.04) | 41,600, 42,600, 69,300 |
| 4 KiB writes | 128 | 135 | 0.96 (0.90–1.11) | 1.4 | 123 | 1.08 (0.93–1.15) | 19,600, 18,400, 17,900 |
| 4 KiB, 70% reads, sparse | 366 | 362 | 1.01 (0.91–1.14) | 1.5 | 273 | 1.34 (1.28–1.44) | 3,000 offered |

Other sets gave 1.08 for 4 KiB writes, and 1.06 and 1.07 for the sparse load. That load had 6 servers and 3 gateways, not the 40 and 12 of its target.
So little is left of the 1.19 that it gained from the monitor thread alone, though that thread is gone from the profile. We have not found where all of it went.

Vitastor 3.2.3 had six daemons, two copies, synced writes, CRC-32C, 256 KiB objects, AES-GCM on everything by OpenSSL 3.6, and no zero-copy sends.
Its NBD server was changed to take a TCP socket, with the same cap on segments, and its allocator to ask for transparent huge pages.

`causeway bench video --against`, which checks every answer, ran on the same cores with volumes of 1 GiB, while the disk was busier. In the table's order its ratios were 1.47, 1.40, 1.38, 1.53, 1.37, 0.99, 0.94 and 1.08.
Its totals for 4 KiB reads and writes were 0.93 and 0.80, with ranges that overlap. Random 256 KiB overwrites gave 1.02: on volumes that large they gain nothing.

On a 32-core Zen 3 without AVX-512, before the gateway's three changes, the medians of three pairs were 1.34, 1.33, 1.27, 1.52, 2.08, 1.11, 1.04 and 1.26.
Its host took so much CPU that single pairs ranged from 0.73 to 3.02.

### On a quiet machine

b302a5a5 and 779f9d73 ran in turn, three times each, on 32 cores of an AMD EPYC without AVX-512, whose host took no CPU.
Each used its own `bench io` and `bench video`, with `--size 256MiB --duration 4s`. This is the sum of all changes, the scheduler, hedges and the cap on segments among them.

| load | in all: b302a5a5 | 779f9d73 | for each core: b302a5a5 | 779f9d73 | ratio of the medians |
| --- | --- | --- | --- | --- | --- |
| 1 MiB reads from disk, MiB/s | 2,016, 1,917, 1,987 | 2,008, 2,121, 2,072 | 452, 434, 449 | 611, 632, 640 | 1.41 |
| Cached 1 MiB reads | 2,283, 2,408, 2,200 | 2,927, 3,039, 2,966 | 525, 467, 456 | 488, 607, 539 | 1.15 |
| 1 MiB writes | 1,092, 953, 879 | 1,026, 1,206, 1,067 | 264, 252, 238 | 299, 364, 343 | 1.36 |
| Cached 4 KiB reads, thousands a second | 124, 117, 123 | **111, 105, 111** | 28.5, 25.8, 28.5 | 25.7, 23.8, 25.1 | **0.88** |
| 4 KiB writes | 26.0, 23.3, 24.9 | 23.6, 24.9, 23.9 | 4.8, 4.7, 4.9 | 5.1, 5.3, 5.3 | 1.10 |
| 4 KiB, 70% reads, skewed | 61.9, 57.7, 57.4 | 56.2, 59.4, 57.6 | 8.9, 8.2, 8.2 | 9.1, 9.8, 9.4 | 1.15 |

**Cached small reads have lost a tenth.** A server's part rose from 18.2 to 19.5 µs, and the rest, which is the gateway's, from 16.9 to 20.3. [Part of that](small-requests.md#after-the-scheduler-and-hedges) was garbage.
A quiet volume's p99 beside hot reads was 3.7 to 5.2 ms, and is 3.7 to 4.0, but the hot one now keeps 87 to 97% where it kept all. Beside hot writes it was 14 to 15, and is 12 to 13.

### After reuse, joined writes and the cheaper second miss

These are ratios of 769104ea to b302a5a5, on the same kind of machine. Each is one run of 2 s of `bench video --size 256MiB --against`, and the first row is from each build's own `bench io`.

| load | for each core | target with 256-bit VAES | in all |
| --- | --- | --- | --- |
| Cached 4 KiB reads | 0.92, 1.00, 1.03 | 1 | 0.94, 0.99, 1.02 |
| 4 KiB reads from disk | 1.36, 1.15, 1.27 | **1.4** | 1.20, 0.98, 1.13 |
| 256 KiB reads from disk | 1.27, 1.36, 1.30 | **1.36** | 1.11, 1.16, 1.25 |
| 1 MiB reads from disk | 1.39, 1.36, 1.26 | **1.44** | 1.14, 1.04, 0.97 |
| 1 MiB writes | 1.45, 1.38, 1.40 | **1.68** | 1.31, 1.12, 1.16 |
| 256 KiB overwrites in order | 3.66, 2.05, 2.15 | **2.4** | 3.33, 1.63, 1.79 |
| 4 KiB writes | 1.13, 1.08, 1.13 | **1.4** | 0.97, 0.98, 0.87 |
| 4 KiB, 70% reads, sparse | 1.27, 1.25, 1.20 | **1.5** | |

**Every median but the first still misses.** The 3.66 is a bad run of b302a5a5's. The sparse load's p99 was 3.9, 6.6 and 7.5 ms, against 11, 3.6 and 3.6, which settles nothing.
Cached reads are about level again, and no better: before the last two small steps, three pairs gave 0.93, 0.95 and 1.04. On the busy Xeon they gave 1.08 (0.97–1.13). Vitastor was not run again.

Under `qemu-img bench`, iSCSI cost from 0.49 to 1.05 times NBD's CPU, for reads and writes of 4 KiB and 1 MiB, and writes of 256 KiB. Its totals were at most 7% lower, except for the last: 10, 16 and 29%.
QEMU's 4 KiB requests cost a gateway about twice as much through NBD as through iSCSI. We did not find out why.

## Each lead alone

Two labs of one build differ by up to a tenth, even side by side on the same cores. So one lab under steady fio load changed switches in shared memory every 130 ms, in random order.
These are ratios of work for each CPU second of servers and gateways: medians and ranges of six runs of 12 s on the quiet EPYC.

| lead | load | ratio | outcome |
| --- | --- | --- | --- |
| [Staged writes without a thread](disk-calls.md#staged-writes-without-a-thread) | 1 MiB overwrites | **1.11** (1.09–1.13) | Built |
| [A second miss without a thread](small-requests.md#a-second-miss), and reused fetches | 4 KiB reads | **1.17** (1.12–1.19) | Built |
| No mark at all, as a bound | 1 MiB overwrites | 1.02 (1.01–1.04) | Its 12% of a gateway is probably a wait for memory, which the cipher would have instead. |
| The mark as soon as the data arrives | The same | 1.03 (0.96–1.05) | Within the noise |
| No checksum, as a bound on fusing it with the cipher | 1 MiB reads | 1.07 (1.02–1.09) | Not built: the arithmetic would stay, and is three quarters of it here. |
| System calls of 1 MiB, not 256 KiB | 1 MiB reads; overwrites | 1.04 (0.97–1.08); 1.01 | Not built: four times the buffers |
| Of 96 KiB | 1 MiB reads | 0.98 (0.86–1.00) | Worse |
| `SO_RCVLOWAT` within a large body | 1 MiB reads; overwrites | 0.99; 1.00 | Nothing, though we had expected most from it |
| Sockets' buffers on huge pages | The same | 1.00; 1.02 (0.93–1.09) | Nothing |
| No empty receive after a short one, as a bound | 4 KiB reads | 0.99 (0.97–1.02) | Nothing |

The busy Xeon had three more, in labs side by side under the sparse load. A profile-guided build gave 0.96 (0.93–1.01), and took three CPU minutes to compile.
Asking for huge pages under the heap gave 1.00 and 1.01, though we did not check that it got them. A private copy of the code on huge pages gave 0.86.
Prefetching to the second cache took a cold MiB's checksum from 107 to 94 µs, and a hot one's from 20 to 23, and did nothing for the cipher. The assembly is unchanged.

So handing a processor to another thread was dear, and nothing else that we tried was. **The sum was not timed against b302a5a5 on a quiet machine.**
By multiplying, we expect about 1.5 for 4 KiB reads of these small volumes, and 1.55 for 1 MiB overwrites, which still misses. Large reads and 4 KiB writes are unchanged, and the sparse load nearly so.

## What stands between each load and its floor

The floor is one bare thread for each node, with real sockets, the same cipher and checksum, and the disk. On this Xeon, at a quieter time, it took 936 µs to read a MiB and 1,751 to write one.
Causeway then took 1,034 and 2,581: **1.1 and 1.5 times**. The targets came from a Zen 5, whose floor is a third of b302a5a5's cost. Here it is about half, so 1.8 for reads is nearly the floor itself.

| load | what is left | what to try next |
| --- | --- | --- |
| Large reads | A gateway is 37% the kernel's copies and 26% the cipher. A server is 21% the cipher, and 14% each the checksum and the kernel's copy. | Zero-copy sends, on a real network |
| Large writes | Of a server, the cipher is 28%, the sockets 27% and the checksum 9%. Writes onto holes still take a thread. | Allocating slots ahead. Passing sealed segments on would [give the gateway the second copy's key](video.md#following-large-reads-further). |
| 256 KiB overwrites | Only those that arrive together are joined. Random ones are still written twice. | Leaving a chunk split for longer |
| 4 KiB reads | Five messages, since reads are confirmed. These loads also reread blocks whose cache has been dropped, and such a second miss takes a thread if it is alone. | Timing volumes too large to be reread |
| 4 KiB writes | Each is written twice. Putting it in place and writing it back are 17% of a server. | A longer, indexed journal |
| The sparse mix | Each message wakes a process. Sockets and polling are 36% of a gateway and 21% of a server, and submitting to the disk 10%. No function of ours is over 2%. | Fewer messages |
| All small requests | A gateway still looks a unit up in several maps, which is 2% of it. A write, and a piece from `attach`, each allocate a closure. | One record for each unit |
| One stream | [Its one connection](one-stream.md#why-it-stays-near-23-gib-a-second) | Zero-copy sends |
