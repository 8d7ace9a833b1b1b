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

One processor is not enough for 2 GB/s, so it cannot be a fixed setting. At first `procs` doubled the processors after two looks, 20 ms apart, above 85%,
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

## Against Ceph and nbdkit

The manual's throughput table summarises these runs.

| load | target | against Ceph, EPYC | against Ceph, Xeon | against encrypted Ceph | against `baseline` |
| --- | --- | --- | --- | --- | --- |
| 4 KiB read, per core | 10× | 10.3×, met | 11.0×, met | 11.9× | 5.7× |
| 4 KiB write, per core | 10× | 9.7×, **missed** | 11.9×, met | 10.1× | 2.0× |
| 4 KiB mix, per core | 10× | 7.9×, **missed** | 9.3×, **missed** | 9.8× | 3.1× |
| 1 MiB read, per core | 2× | 1.5×, **missed** | 1.7×, **missed** | 1.7× | 1.5× |
| 1 MiB write, per core | 2× | 1.4×, **missed** | 1.7×, **missed** | 1.8× | 1.5× |
| Depth 1, read p50 | 0.33 of its time | 0.48, **missed** | 0.29, met | 0.43 | 0.64 |
| Depth 1, read p99 | 0.33 of its time | 0.48, **missed** | 0.35, **missed** | 0.46 | 0.72 |
| Depth 1, write p50 | 0.33 of its time | 0.27, met | 0.23, met | 0.25 | 0.66 |
| Depth 1, write p99 | 0.33 of its time | 0.44, **missed** | 0.32, met | 0.36 | 0.66 |

These are ratios of the medians below. Each cell there is the median of three runs, with their range. Columns are from the EPYC unless they say Xeon.

| per core | Causeway | Ceph | Ceph, encrypted | nbdkit | `baseline` | Xeon: Causeway | Xeon: Ceph |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4 KiB read, IOPS | 25,200 (16,700–26,100) | 2,458 (2,442–2,579) | 2,123 (1,156–2,131) | 22,200 (21,700–26,500) | 4,413 (2,900–4,808) | 43,200 (41,800–43,900) | 3,912 (3,864–4,158) |
| 4 KiB write, IOPS | 5,307 (3,533–5,584) | 545 (519–596) | 525 (416–526) | 4,702 (1,615–4,737) | 2,649 (1,516–2,687) | 9,722 (9,350–10,400) | 818 (756–853) |
| 4 KiB mix, IOPS | 9,026 (6,864–9,972) | 1,147 (1,145–1,187) | 925 (535–1,108) | 11,800 (4,954–12,200) | 2,881 (2,157–2,990) | 16,500 (16,100–16,600) | 1,775 (1,678–1,876) |
| 1 MiB read, MiB/s | 390 (370–446) | 268 (177–278) | 223 (166–232) | 1,706 (1,368–1,732) | 254 (250–291) | 627 (582–708) | 370 (343–404) |
| 1 MiB write, MiB/s | 193 (163–205) | 134 (69–136) | 105 (99–109) | 1,445 (1,152–1,846) | 132 (128–148) | 256 (247–273) | 149 (145–159) |

| in all | Causeway | Ceph | Ceph, encrypted | nbdkit | `baseline` | Xeon: Causeway | Xeon: Ceph |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4 KiB read, IOPS | 119,600 (75,000–119,800) | 39,700 (38,800–45,900) | 32,100 (5,949–34,100) | 279,000 (154,600–291,700) | 65,700 (30,300–89,800) | 162,300 (159,900–166,400) | 77,600 (76,800–78,200) |
| 4 KiB write, IOPS | 21,800 (13,900–24,600) | 8,456 (6,330–10,500) | 8,390 (4,330–8,942) | 14,200 (6,171–16,100) | 25,500 (10,100–25,600) | 41,100 (39,600–42,900) | 16,300 (14,900–17,900) |
| 4 KiB mix, IOPS | 58,600 (36,600–64,500) | 19,300 (18,700–20,400) | 13,400 (3,062–19,200) | 55,900 (21,200–58,100) | 41,800 (24,000–46,800) | 91,700 (91,100–93,900) | 35,200 (34,800–39,100) |
| 1 MiB read, MiB/s | 1,872 (1,799–2,164) | 1,713 (1,309–2,149) | 1,937 (515–1,996) | 5,692 (2,071–5,838) | 2,353 (1,926–2,606) | 2,837 (2,687–3,000) | 1,950 (1,877–2,472) |
| 1 MiB write, MiB/s | 878 (576–891) | 735 (252–758) | 603 (583–651) | 1,904 (1,625–2,500) | 820 (765–872) | 904 (892–1,026) | 721 (719–745) |

| 4 KiB at depth 1, ms | Causeway | Ceph | Ceph, encrypted | nbdkit | `baseline` | Xeon: Causeway | Xeon: Ceph |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Read p50 | 0.34 (0.29–0.39) | 0.72 (0.70–0.82) | 0.80 (0.70–1.81) | 0.07 (0.07–0.07) | 0.54 (0.49–0.71) | 0.16 (0.15–0.18) | 0.55 (0.53–0.61) |
| Read p99 | 0.64 (0.52–1.37) | 1.33 (1.27–2.01) | 1.37 (1.33–5.73) | 0.16 (0.14–1.33) | 0.88 (0.81–1.16) | 0.30 (0.27–0.31) | 0.86 (0.83–0.91) |
| Write p50 | 0.74 (0.70–0.93) | 2.70 (2.47–3.00) | 3.00 (2.74–7.83) | 0.31 (0.29–0.54) | 1.12 (0.84–1.42) | 0.47 (0.44–0.48) | 2.02 (1.93–2.07) |
| Write p99 | 1.84 (1.55–3.46) | 4.23 (3.75–8.45) | 5.14 (4.11–23.20) | 0.49 (0.48–2.90) | 2.80 (2.80–4.42) | 0.84 (0.79–0.88) | 2.60 (2.54–2.64) |

| IOPS per storage-server core | Causeway | Ceph | Ceph, encrypted | nbdkit | `baseline` | Xeon: Causeway | Xeon: Ceph |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4 KiB read | 58,400 (38,300–60,700) | 3,915 (3,900–4,156) | 3,394 (1,871–3,414) | 22,200 (21,700–26,500) | 7,055 (4,643–7,670) | 104,100 (99,700–104,500) | 6,125 (6,103–6,456) |
| 4 KiB write | 7,599 (5,126–8,002) | 664 (634–727) | 642 (515–643) | 4,702 (1,615–4,737) | 4,023 (2,243–4,150) | 13,600 (13,200–14,500) | 980 (911–1,035) |
| 4 KiB mix | 15,100 (11,800–16,800) | 1,559 (1,549–1,611) | 1,260 (745–1,512) | 11,800 (4,954–12,200) | 4,417 (3,245–4,622) | 26,600 (26,000–26,800) | 2,334 (2,227–2,505) |

The goal beyond the targets is 110,000 reads and 32,000 writes per storage-server core, twice what Vitastor publishes for other hardware. **Both are missed**, reads narrowly on the Xeon.

In all, 1 MiB reads are a fifth slower than at `baseline` and 4 KiB writes a seventh, because nodes save CPU at some cost in speed.

### Method

Commit `56209a6`; `baseline` is `f3c7630`. Both machines were virtual, with 32 cores, 125 GiB and ext4 on one virtio disk. The systems took turns, in three rounds, at 3 s a load.

- **EPYC.** Linux 6.18, running nothing else. Its host was busy with other guests, and held the processors back for 5 to 22% of their busy time, and in one round for as long as they ran.
  That round widens the ranges of Causeway, encrypted Ceph and nbdkit. On a quieter host, `215187f` gave 10.2×, 8.9×, 8.2×, 1.4× and 1.5× against Ceph.
- **Xeon.** Linux 7.3, with only Causeway and plain Ceph. Ceph stayed up, idle, during Causeway's turns.

```sh
go build ./cmd/causeway
SECONDS_EACH=3 scripts/fio-loads.sh lab ./causeway
SECONDS_EACH=3 scripts/fio-loads.sh nbd "$THREE_URIS" "$SERVER_PIDS" "$OTHER_PIDS"   # any other NBD server; overwrites it
./causeway bench io    # the same loads without fio, with every answer checked
```

- **Loads.** fio 3.33 over NBD, to a filled 1 GiB volume on each of three gateways, after a pass of reads. 4 KiB requests are random, at depth 32 on each; the mix is
  70% reads, zipf 0.99. 1 MiB requests are sequential, at depth 8 on each. Depth 1 uses one gateway.
- **A core** is a second of user and system time in every manager, server and gateway, or their counterparts. fio and the kernel's own threads don't count.
- **Causeway.** A new lab each round: 3 managers, 6 servers, 3 gateways and default settings, so two synced copies, checksums and TLS between nodes. Volumes have 16 units.
  Clients use loopback TCP, where the others have Unix sockets.
- **Ceph.** Debian's 16.2.15: 3 monitors, a manager and 6 BlueStore OSDs on prewritten files in 3 racks, each in a network namespace. 256 placement groups, two copies, flash
  settings, no debug logs. Three qemu-nbd 7.2 gateways with the RBD cache off. Plain has no authentication; encrypted has cephx, and msgr2's secure mode on every connection.
  This release is old and built without tcmalloc, so a current one may be faster.
- **nbdkit.** One 1.32.5 process on three files, with FUA forced: one copy, no checksums, no TLS. It is the ceiling.

The data fits in memory and this disk syncs quickly, so the tables measure software. The runs are too short for checkpoints or compaction to bite.

## The rule for processors

A server or gateway runs on as few processors as its load needs, up to `GOMAXPROCS`. It doubles them within 40 ms once they are
busy and work waits over a millisecond for them. On one, it reads every ready socket before it writes any reply, and wakes no other thread.
If that one is busy, it also leaves up to 0.5 ms between large batches of messages to other nodes, which makes the next batch larger.
