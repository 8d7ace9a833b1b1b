# Video from disk

## The problem

Most of a studio's bytes are reads of 256 KiB to 4 MiB that no cache holds. At `b0dc396` such a read cost about 3,100 µs of CPU a MiB, summed over all nodes, where its
unavoidable steps add up to 1,000. Each read that missed the cache held a thread, so 12,000 could be inside the disk at once, and Go aborts at 10,000.
And a quiet volume's p99 rose from 0.5 to 20 ms when another volume on its gateway read video.

## What the experiments found

Throwaway prototypes took turns with `b0dc396` on six busy cores, so their ratios are good to about a tenth. Shares are of all nodes' CPU.

| load at `b0dc396` | µs a MiB, or a request | AES | CRC | copies | sockets | files | scheduling | the rest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 MiB from cache | 1,868 | 27% | 3% | 10% | 35% | 12% | 5% | 8% |
| 1 MiB from disk | 3,114 | 21% | 5% | 8% | 27% | 21% | 9% | 9% |
| 4 KiB from disk | 130 | 4% | 1% | 3% | 18% | 18% | 24% | 33% |
| 1 MiB overwrite | 5,185 | 27% | 7% | 13% | 22% | 8% | 14% | 10% |

Alone, in µs a MiB: Go's AES-GCM takes 200 to seal and as much to open, and OpenSSL's with VAES 53. Loopback TCP takes 203 with Reno and 406 with BBR.
A miss takes 482 through the page cache, and 108 with `O_DIRECT`.

| prototype | gain for each core | |
| --- | --- | --- |
| Misses by `O_DIRECT` and batched `io_submit` | 1 MiB from 1.12 to 1.57 times; 4 KiB to 1.58 | built |
| Reno on NBD sockets | 1.11, where BBR is the default | built |
| Large work gives way to the poller | A quiet p99 of 4 ms instead of 40, for 13 to 29% of the hot stream. A plain yield gave 7.8 ms. | built |
| A separate connection for large requests | A quiet p99 of 30 ms instead of 42 | The wait is for the processor, not the socket. |
| Overwrites written once, into layers of a chunk | 1.75 at 256 KiB in sequence, 0.91 at 64 KiB | It changes the disk format. Without folding, files grew to 3.6 times the data; punching each dead range gave 0.65. |
| Socket buffers of 4 MiB, `SO_RCVLOWAT`, `vmsplice` | Nothing | |
| More processors as soon as requests are large | One stream gained a tenth in all, and three lost a tenth for each core | |
| A copy in place of AES, as a bound | 1.6 to 1.7 from cache | Ciphers stay the standard library's. |
| No CRC, as a bound | 1.18 on writes | Carrying checksums end to end could save half of that. |

## One queue for misses

A miss now goes by `O_DIRECT` into the buffer that is sent. One goroutine submits a batch each round and one collects, and a read that waits has no buffer yet.
Only plain successes end there. An error or a bad checksum sends the read down the old path, which repairs, and which is now bounded at 256 threads. So the queue needed no logic for damage.

| question | answer, and what was rejected |
| --- | --- |
| Is it cached? | `cachestat`. A read with `RWF_NOWAIT` would say so too, but starts a second read into the cache. Asking cost cached 4 KiB reads 5% of all CPU, so after 64 hits in a row a store stops asking until it misses. |
| What is cached, if misses never are? | A range at its second miss, and after that at every sixteenth, since a range that misses again is one that the cache cannot keep. That read takes the old path. |
| How deep? | 64, set up at the first miss. The prototype had 256, but 400 servers on one machine would then exceed the default `fs.aio-max-nr`. |
| Small reads first? | They have 48 places and large ones 16, or 8 MiB. Strict priority would let a flood of small reads stop video. |
| And a hedge? | A timer for each read. Only one that fires gets a goroutine. |
| `io_uring`? | It would also serve reads into the cache with no thread, but many sandboxes forbid it, and the journal already uses `io_submit`. |

The first profile then showed the CRC at 12% of a large read, three times its cost on warm memory. It reads three places of a block at once, which the processor does not foresee.
Touching each block's lines in order first took it to under 5%. Five alternating pairs of runs gave 1.15, 0.87, 1.15, 1.12 and 1.04 times the MiB for each core.

Staged writes still take a thread each, sixteen at most. The call and the runtime's monitor that it wakes are a tenth of a large write's CPU. But `RWF_NOWAIT` refuses
a write that must allocate, which is every first write, so we left them.

With the checksums out of RAM too, as in an archive, a 4 KiB read at depth 1 took 293, 358 and 375 µs at the median, against 322, 395 and 473 at `b0dc396`. We had no disk for more than the
64 GiB that the checksum cache covers, so the servers were restarted with their files dropped from the page cache.

## Giving way

A small request waited behind every runnable MiB. [Large work now gives way](giving-way.md) to it.

## One budget for a server

A server held up to 144 MiB for each connection, and did not count the replies to reads at all. Each connection may now hold as much as is still free, as in a switch's
shared buffer, and always 512 KiB. Gateways and partners have separate pools.

| option | why not |
| --- | --- |
| One semaphore for all | Clients' writes could take it all and wait for replication, which would wait for the semaphore. A quiet gateway would queue behind busy ones. |
| An equal share for each gateway | At 120 gateways that is 1 MiB, which starves the one stream that is busy. |
| Refuse with `Busy` | The body has been read by then, and comes again. |

With eight gateways each offering a GiB of writes, a server peaked at 303 MiB, against 191 with one. With the budget cut to 4 MiB, the simulation's slow-disk floods still failed no request
and degraded no unit, and their longest wait rose from about 28 s to 36. A connection that is held back also holds its small requests, and [whatever it carries for a detour](sealing.md#what-is-left).

**With 120 gateways it did not hold.** Each offered two servers 16 requests of 1 MiB at once, with all 125 nodes on three cores. Writes peaked at 415 to 491 MiB, but reads at 770 to 1,250.
The heap showed hedged reads. One gave up its place among the sixteen as soon as the primary's own disk answered, while the secondary went on reading. So two overloaded servers
did each other's work as well as their own. A hedge now keeps its place until it is answered.

Reads then peaked at 750 and 778 MiB, and stayed near 560. Little over 250 of that was live, and Go's collector allows as much again: with `GOGC=50` the peaks were 486 and 502. Each busy gateway may always
have one request under way, which with its socket's buffers is 1.5 MiB. At 120 gateways that alone is more than the pool. We left the collector's default, since a large index would pay for a change too.

## The first results

`causeway bench video` against `b0dc396`, as ratios of the medians of three runs of about 2 s. The first column is `8e10ee7` on 32 quiet cores, and the second `8b91d20` on four cores of a busy machine.

| for each core | quiet | busy | target | what is left, by the profile |
| --- | --- | --- | --- | --- |
| 1 MiB from disk | 1.44 | 1.57 | 2 | AES 31%, the kernel clearing socket pages 14 to 17%, its socket copies 11%, CRC 5%, submitting 3% |
| 256 KiB; 4 MiB from disk | 1.26; not run | 1.24; 1.61 | 2 | Not profiled apart |
| 4 KiB from disk | 1.17 | 1.17 | 2 | Submitting is 15%, and the store and server about 12%. The rest is messages and wake-ups, which a hit pays too. |
| 1 MiB from cache | 1.14 | 1.03 | 1.3 | Not profiled apart. It keeps the copy from the page cache. |
| 1 MiB writes | 1.16 | 1.26 | 1.4 | AES 36%, sockets 31%, staging 10%, the runtime's monitor 5% |
| 4 KiB from cache | 0.90, later 0.95 | 0.99 | 1 | The first figure still asked the cache before each read. |
| 4 KiB writes | 0.87, later 0.97 | 0.88 | 1 | See below. In all they were 0.93 to 1.07 times. A checkpoint is 5% of the profile. |

The benchmark reads its 3 GiB again and again, so some of its misses are second ones, which go through the cache at the old price. With fio, a first pass of 4 KiB reads gave 1.5 and 1.6
times, and a pass with many second misses 1.1.

At 70% of each build's own peak, on the four cores, 10 films played with no late frame, where `b0dc396` played 6 with 0.3 to 0.6% late. Through a cut, 0 to 1.3% of frames were late,
and the slowest took 29 to 76 ms. A frame takes over 30 ms at worst with no fault, which leaves too little for a detour.

In three runs of 6 s on the quiet machine, `9bfc292` then gave 1.47 to 1.53 for large reads from disk, 1.18 for small ones, 1.13 and 0.92 from cache, and 1.11 and 0.94 for writes.

## Why small requests had grown dearer

Runs that take turns differ by a tenth here, which hid losses of a few percent. So we ran both builds **at the same time on the same cores**, each with its own fio, and compared their CPU
for each request. Whatever slows one then slows the other, and the ratio repeats to about 1%.

| load | against `b0dc396` | cause | what we did |
| --- | --- | --- | --- |
| The editing mix | 14 to 20% more | [Spare processors](giving-way.md#the-first-gate) | Removed them. The mix is level again. |
| 4 KiB from cache | 3% more | The links' new work for each frame: turns, the budget, and handing TLS one record at a time. System calls and wake-ups were the same in number. | Won it back elsewhere: `recvfrom` and `sendto` skip Linux's checks for files, and a cached checksum is one pointer nearer. Servers and gateways are level. |
| 4 KiB writes | 5 to 20% more | A [paced checkpoint](checkpoint-pace.md) returns from the disk 60 times a second, and each return sets the runtime's monitor polling. A server made 1.5 context switches a write against 1.1, and 0.45 sleeps against 0.12. | Steps that are due within 40 ms share one loan of the thread. That gained little, since the monitor polls about 60 times after each return. |

We first blamed Reno for the cached reads, since BBR's pacing makes larger batches. With BBR they were as slow. One processor held, or a fourfold `GOGC`, changed nothing either.

What is left of the loss on writes is the price of shorter stalls. Longer runs of steps would bring the checkpoint's bursts back, on a disk that is capped in operations a second.
A gateway also asks, before each batch of writes, whether its client has gone, which is 2% of its CPU. And idle managers take 33 ms of CPU a second between them, against 20.

## Following large reads further

| change | result |
| --- | --- |
| A large frame leaves in one system call (in `c04453d`, since removed) | It saves about 9% of a 1 MiB read, and nothing on writes. The reader had slept and been woken again between bursts of 256 KiB. Only eight such buffers are lent at once: without that bound they were outside the budget. |
| **A write's payload is read without telling the scheduler** | The runtime's monitor had been 9% of a gateway. Its context switches fell from 13 a MiB to 5. |
| `vmsplice`, in a test of two processes | Sending took 60 to 95 µs a MiB instead of 170 to 260. But the pages must not change until the peer has read them, and on loopback no acknowledgement shows that. On an NBD socket a mistake would be a wrong answer. Not built. |
| `MSG_ZEROCOPY` | It says when pages are free, but copies on loopback, so we could not have measured it. |
| Sending the gateway's sealed body on to the secondary | Not built. It would save 7% of a write. The gateway knows that key, and as a relay could then change one copy. |
| Staged writes through the asynchronous queue | Not built. Handing threads over is about 5% of a write, and such a write can outlive its process. |
| Profile-guided compilation | Not tried. Every test that builds the program would compile all its libraries a second time. |

## Where it ended

The [manual](../../docs/performance.md#throughput) has the current table. The ratios below are of `c04453d`, from fio in runs of 10 s. They count only first reads from disk, so the 1.76 for 4 KiB is mostly a change of method:
the benchmark's own row reads the same blocks again, and pays for second misses. Every target for each core is missed. These profiles are from three cores of a busy machine.

| for each core | ratio | target | what is left |
| --- | --- | --- | --- |
| 256 KiB, 1 MiB and 4 MiB from disk | 1.65, 1.56, 1.52 | 2 | At 1 MiB, AES is 26 to 34% of each node. The kernel clears and copies socket pages for 20 to 33% of a gateway, and 8 to 11% of a server. Wake-ups are a tenth, and a server's CRC 9% and its submitting 8%. |
| 4 KiB from disk | 1.76 | 2 | Submitting is 19% of a server, over half of it the exit to the hypervisor. Sleeping and waking are 16%. The gateway, at 40% of the whole, does what it did before. |
| 1 MiB from cache | 1.20 | 1.3 | As from disk, with a copy from the page cache, 17% of a server, in place of submitting. |
| 1 MiB writes | 1.21 | 1.4 | Four passes of AES are 30%. On the servers, staging is 16%, context switches 11% and the runtime's monitor 5%. |
| 4 KiB from cache; 4 KiB writes | 0.96; 0.96 | 1 | See above. The reads' ranges overlap, and the last release's slowest run was below all of ours. |
| One stream, in all | 1.52 | 2 | One goroutine writes the client's socket. At the 400 µs that a MiB took there, it can reach about 2.4 GiB a second. |

A quiet volume's p99 beside reads was 6.1 ms in these longer runs, against 4.6 and 4.9 in the [trial](giving-way.md#where-the-gate-stands-now), whose volumes were half as large.
Through a cut, the slowest frames took 45, 56 and 63 ms. In runs of 6 s, `9bfc292` had had 31, 41 and 47. Detours changed meanwhile too, but sending a frame in one system call is a suspect:
four alternating runs on three cores gave 51 to 62 ms with it, and 27 to 50 without it and with the first gate, which films alone never use. We found no mechanism, and have no more runs.
Stalls count for more than throughput, so we removed it. The figures above were taken with it.
Without it, at `dc0f76d`, two more runs gave 56 and 80 ms through a cut. So that guess was probably wrong, and the change may be worth bringing back.
With 1,500 editing requests a second, fifteen cuts stalled for 16 to 46 ms, median 23, and with the first gate and bursts of 256 KiB for 17 to 41, median 25.

**Beyond the checksum cache.** We had no room for 64 GiB on each server. A volume with one block in each chunk would have done, but at about 65,000 chunks both builds met `ENOSPC` in write-back,
with 55 GB free, and stopped their stores. We did not trace that. So we restarted the servers instead, with their checksums dropped from the page cache, and read 3 GiB once, so that every read fetched its own.
On three busy cores that gave 539, 578 and 592 MiB/s a core, against 429, 444 and 469: a ratio of 1.3, where warm checksums gave 1.5.
