# CPU for each request

## The problem

At the baseline a 4 KiB read cost 100 µs of CPU across the cluster, against a target of 31. The profile had little work in it:
encryption was 3 µs and reading the page cache 2.5. The rest was threads being woken, spinning and going back to sleep.

Unless they say otherwise, the figures are from fio or `bench io` at depth 32 on each of 3 gateways, 2 to 3 s runs, on a 32-core
Xeon that was also doing other work. They are good to about a tenth. Current figures are in `docs/performance.md`.

## Each bottleneck in turn

| step | what the profile showed | 4 KiB reads a core |
| --- | --- | --- |
| Baseline, 5 processors a node | Go wakes an idle processor for each goroutine that becomes ready | 10,000 |
| 2 processors | | 13,600 |
| 1 processor | The runtime's monitor thread is 14% of a server. Each ordinary system call wakes it, and it then polls every 20 µs. | 16,900 |
| Calls that cannot block made raw, and replies written only after every ready socket is read | Asking the secondary is most of a server's messages | 23,900 |
| [The gateway confirms reads](confirming-reads.md) | System calls are 55% of a gateway, most of that waking the receiver | 37,000 |
| The number of processors follows the load | A saturated gateway takes a second processor: 20 µs a read instead of 14, for half as much throughput again | 28,000–35,000 |

One processor is not enough for 2 GB/s, so it cannot be a fixed setting. At first `tempo` doubled the processors after two looks, 20 ms apart, above 85%,
and gave them back after half a second. Managers are left alone, since a long step would hold up their heartbeats.

**Congestion control.** The machine's default was BBR, whose pacing runs on timers. With Reno between nodes, 1 MiB reads went from
522 to 627 MiB/s a core, and writes from 228 to 268.

**What one processor broke.** On the quiet EPYC, 1 MiB writes got cheaper (154 to 173 MiB/s a core) but slower: 1,050 MiB/s fell
to 680, and p99 went from 39 to 82 ms. A goroutine in a system call keeps its processor until the monitor notices, and a monitor that has seen nothing
for a while looks only every 10 ms. So a direct write stopped the whole server. Calls that wait for a disk now give the processor away
first, through the runtime's `entersyscallblock`. The next run on that kind of machine, with other changes too, had 970 MiB/s.

**What it still costs.** Three sequential streams of 1 MiB reads total 2,400 to 2,650 MiB/s, against 3,000 to 3,800 at the baseline, though
each core does more. The likely cause is that a stream reaches each server in bursts too short to earn a second processor. It was left so: one
stream still gets over 800 MiB/s, and the aim is work for each core.

## Busy is not short of processors

Against the 3,200 reads a core first measured for Ceph, those figures looked like the tenfold target. Side by side they were not: on the EPYC, Ceph kept
most of its figure and Causeway fell to 11,000–13,000. We blamed that machine's dearer wake-ups, which was half right. With every node forced to one processor,
the same build served 22,700 a core there, and **no fewer in all** (142,000 against 134,000). A processor that works in batches is always busy, because its
batches shrink to fill the time. So the 85% rule had given each gateway four, which then woke each other.

Now a node grows only if work also waits. Its look is a `timerfd` in Go's poller, so the look's own lateness is the time that a packet would have waited.
Nothing shows that a busy node could do with fewer, so it tries one fewer now and then.

The first rule (`a3d7c36`) grew at 2 ms, and tried fewer after every calm half second. It looked best on the fio loads, and `bench wide` showed its price. These are three runs each on the EPYC:

| | the 85% rule | 2 ms, frequent tries | **1 ms, tries that back off** |
| --- | --- | --- | --- |
| 75 editors on a gateway: p99, ms | 15–23 | 25–49 | 14–17 |
| Their MiB/s a core | 168–186 | 211–224 | 189–217 |
| 75 clients of 4 KiB: all nodes' cores | 2.8–3.0 | 1.9–2.5 | 1.9–2.1 |

## Larger batches

A saturated gateway still made three socket writes for every four reads, and a fifth of its time went on waking their receivers. Its 32 requests travel as about five groups,
one to each stage of the round trip. These trials tried to merge the groups. They are from the EPYC, two to four runs of 2 s, whose speed drifts by a tenth between runs.

| | 4 KiB reads a core | in all, thousands | mix a core |
| --- | --- | --- | --- |
| Write after every round | 19,300–22,100 | 120–138 | 6,600–7,100 |
| Write only when a poll finds nothing to read (`27f4740`) | 23,300–25,400 | 132–149 | 6,800–6,900 |
| And the gateway's thread sleeps 150 µs after writing | 25,400–25,500 | 94–95 | 7,600 |
| And the servers' too, for 50 µs | 21,900–22,000 | 94–95 | 8,700 |
| The gateway goes on reading, but writes to servers only every 500 µs (`b098705`) | 23,900–27,100 | 113–122 | |
| **The same for 12 µs a message just sent, up to 500** | 24,800–26,700 | 116–122 | |
| For 12 µs a call outstanding instead (`78b2537`) | 19,100–22,400 | 103–118 | no gain |

Resting one stage works where [napping in all](#what-did-not-help) did not: the other stages get its large batches without adding a wait of their own. A fixed rest would
halve what a client at depth 4 gets, so it is in proportion to the batch, and only on a busy processor. At 20 µs a message, depths 8 and 16 lost a tenth of their throughput.

**It is a trade.** On the EPYC a core does a fifth more and the total falls by about 5%. On the Xeon, with cheaper wake-ups, a core does an eighth more and the total
at depth 32 falls by a quarter (193,000–206,000 to 148,000–152,000). We took it because cores are what the user buys, and either total is six times a gateway's 7,500.
With 400 servers few messages share a socket, so there it gains little. It then costs at most half a millisecond, on a gateway that is over 60% busy.

The [store's share of a write](store-cost-of-a-write.md) has its own page.

## What did not help

- **Napping between rounds**, as a network card moderates its interrupts (`c361679`, removed in `dd13715`). With 100 or 300 µs naps, reads
  cost the same or more (31,400 to 32,600 a core against 37,000) and throughput fell by a third to a half. The reason is arithmetic. A closed loop has a
  fixed number of requests spread over its stages and connections, so slowing every stage makes no batch larger.
- **Another checksum.** CRC-32C runs at 24 GB/s on 4 KiB blocks here, and the IEEE polynomial at 43. That is 20 µs in the 1,600 that a MiB costs.
- **Kernel TLS** is not built into this kernel. A record layer of our own would save three of the four copies around Go's TLS, which are a tenth of a
  large read. That would not reach the target, and we did not want our own cryptographic code. Neither was tried.
- **A newer Go.** Its AES-GCM, a quarter of a large read or write, uses no wide AES instructions in 1.27.5 or 1.28rc1 either. We read the source and did not time it.
- **Reading a cached MiB on the link's goroutine** (`b098705`) changed nothing measurable. Nor did huge pages in that trial, though they [helped on the Xeon](store-cost-of-a-write.md#large-writes-huge-pages).
- **Servers that nap while writes wait for the disk** (`78b2537`) made 4 KiB writes up to 15% cheaper, and cost the mix a fifth of its throughput for no gain.

## What is left

The profiles are now mostly system calls and cryptography. On the EPYC:

| load | system calls | AES-GCM | the largest of the rest |
| --- | --- | --- | --- |
| 4 KiB read, gateway | 65% | 5% | allocation, 3% |
| 4 KiB read, server | 59% | 6% | |
| 1 MiB read | over 50% | 27% | copies around TLS, 10% |
| 1 MiB write | not summed | 28% | copies around TLS, 10%; the store, 19% |

In the mix, writes hold most of the queue while they wait for disks, so no processor is saturated and nearly every message travels alone.
At depth 1 a read is four wake-ups in a row, where nbdkit has two. Only spinning would shorten that, and it would cost a core on every node.

All of these gains come from batches and from threads that stay awake. A server that takes 2,000 requests a second from 120 gateways has neither.
