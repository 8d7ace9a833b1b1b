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

Go polls sockets only when nothing else can run, or after 10 ms, so a small request waited behind every runnable MiB. Large work now waits at a gate before each 256 KiB, and the gate
lets each processor through once for each poll. It does so only within half a second of a small request.

Our first governor counted the wait at the gate as lateness, and kept its rule that processors must also be 85% busy. They seldom are, since work passes only as they fall idle.
Three runs of 2 s each, on 32 quiet cores:

| beside 1 MiB requests at depth 32 | reads: quiet p99 ms | hot stream keeps | writes: quiet p99 ms | hot stream keeps |
| --- | --- | --- | --- | --- |
| The gate, and the old rule | 13, 13, 10 | 51 to 66% | 25, 25, 21 | 70 to 95% |
| One more processor when work waits 250 µs and they are 55% busy | 4.5, 6.8, 6.8 | 73 to 86% | 14, 19, 17 | over 100% |
| Four processors while the gate is busy | 4.4, 4.2, 4.1 | 77 to 81% | 13, 13, 12 | over 100% |
| Four processors, and no gate | 10, 11, 10 | 92 to 100% | 11, 11, 11 | over 100% |

We took the third, with the number following the load: twice the cores in use, and two. The gate is what helps beside reads, and it costs the hot stream a fifth. Beside writes only the processors help.

The price is CPU under a mixed load. With 75 editing workstations on four busy cores, a core moved 229, 235 and 191 MiB/s, against 261, 268 and 229 at `b0dc396`. Without the spare processors it was 232 and 234.
The profile shows no single cause, and the new links are in that difference too.

## One budget for a server

A server held up to 144 MiB for each connection, and did not count the replies to reads at all. Each connection may now hold as much as is still free, as in a switch's
shared buffer, and always 512 KiB. Gateways and partners have separate pools.

| option | why not |
| --- | --- |
| One semaphore for all | Clients' writes could take it all and wait for replication, which would wait for the semaphore. A quiet gateway would queue behind busy ones. |
| An equal share for each gateway | At 120 gateways that is 1 MiB, which starves the one stream that is busy. |
| Refuse with `Busy` | The body has been read by then, and comes again. |

With eight gateways each offering a GiB of writes, a server peaked at 303 MiB, against 191 with one. With the budget cut to 4 MiB, the simulation's slow-disk floods still failed no request
and degraded no unit, and their longest wait rose from about 28 s to 36. A connection that is held back also holds its small requests, and whatever it carries for a detour.

## Where it ended

`causeway bench video` against `b0dc396`, as ratios of the medians of three runs of about 2 s. The first column is `8e10ee7` on 32 quiet cores, and the second `8b91d20` on four cores of a busy machine.

| for each core | quiet | busy | target | what is left, by the profile |
| --- | --- | --- | --- | --- |
| 1 MiB from disk | 1.44 | 1.57 | 2 | AES 31%, the kernel clearing socket pages 14 to 17%, its socket copies 11%, CRC 5%, submitting 3% |
| 256 KiB; 4 MiB from disk | 1.26; not run | 1.24; 1.61 | 2 | Not profiled apart |
| 4 KiB from disk | 1.17 | 1.17 | 2 | Submitting is 15%, and the store and server about 12%. The rest is messages and wake-ups, which a hit pays too. |
| 1 MiB from cache | 1.14 | 1.03 | 1.3 | Not profiled apart. It keeps the copy from the page cache. |
| 1 MiB writes | 1.16 | 1.26 | 1.4 | AES 36%, sockets 31%, staging 10%, the runtime's monitor 5% |
| 4 KiB from cache | 0.90, later 0.95 | 0.99 | 1 | The first figure still asked the cache before each read. |
| 4 KiB writes | 0.87, later 0.97 | 0.88 | 1 | Not found. In all they were 0.93 to 1.07 times. A checkpoint is 5% of the profile. |

The benchmark reads its 3 GiB again and again, so some of its misses are second ones, which go through the cache at the old price. With fio, a first pass of 4 KiB reads gave 1.5 and 1.6
times, and a pass with many second misses 1.1.

At 70% of each build's own peak, on the four cores, 10 films played with no late frame, where `b0dc396` played 6 with 0.3 to 0.6% late. Through a cut, 0 to 1.3% of frames were late,
and the slowest took 29 to 76 ms. A frame takes over 30 ms at worst with no fault, which leaves too little for a detour.

## The whole table on a quiet machine

The manual's figures are `9bfc292` against `b0dc396`, alternating, in three runs of 6 s. We wanted 10 s and fio, but had time only for this, with the benchmark's own clients.
The machine had 32 EPYC cores, Linux 6.18, ext4 on a virtio disk, and BBR as its default, so the ratios include the gain from Reno. The rows ran in three pairs of new labs:
cache, streams and neighbours; disk and writes; frames. No request failed and no answer was wrong, and every disk row read 100% of its bytes from disk.

| load | ratio for each core | ratio in all | in all | in all at `b0dc396` |
| --- | --- | --- | --- | --- |
| 256 KiB from disk, MiB/s | **1.50** | 1.51 | 1,572 (1,419–1,595) | 1,044 (1,033–1,069) |
| 1 MiB from disk | **1.47** | 1.39 | 2,115 (2,041–2,193) | 1,522 (1,514–1,548) |
| 4 MiB from disk | **1.53** | 1.20 | 2,270 (2,250–2,272) | 1,890 (1,880–2,017) |
| 1 MiB from cache | **1.13** | 1.03 | 2,207 (2,164–2,401) | 2,153 (2,025–2,259) |
| 1 MiB writes | **1.11** | 1.27 | 907 (628–984) | 715 (448–979) |
| 4 KiB from disk, a second | **1.18** | 1.26 | 56,370 (47,796–65,598) | 44,751 (43,724–45,945) |
| 4 KiB from cache | **0.92** | 0.95 | 115,076 (115,064–116,098) | 121,377 (119,654–126,130) |
| 4 KiB writes | **0.94** | 1.02 | 21,974 (18,537–24,295) | 21,570 (19,781–22,797) |
| One stream, MiB/s | | **1.66** | 2,233 (2,129–2,239) | 1,341 (1,308–1,356) |
| One stream through `attach` | | 2.24 | 2,078 (2,042–2,195) | 926 (888–983) |
| Hot reads beside a quiet volume | | 1.10 | 1,632 (1,609–1,645) | 1,483 (1,474–1,527) |
| Hot writes beside a quiet volume | | 1.35 | 1,060 (1,032–1,064) | 788 (766–788) |

Every target for each core is missed. These runs were not profiled, so the causes above are all that we know.

- The loss on cached 4 KiB reads is real: no run for each core reached the slowest of `b0dc396`. The ranges of 4 KiB writes overlap, and so do those of 4 KiB from disk for each core, and of 1 MiB writes in all.
- Beside hot reads, the quiet p99 was 6.5 ms (6.2–7.0) against 13 (12–15), and the stream kept 96%. The trial of the gate had given 4.2 ms and kept 77 to 81%. We did not find which later change moved that balance.
- Beside hot writes it was 12 ms against 13, which is no gain. The writes ran a third faster than alone, probably because small requests bring spare processors.
- With no fault, 18 films had no late frame, and the slowest took 33 to 38 ms. `b0dc396` played 12 to 14, with 0.1 to 0.5% late.
- Through a cut, 16 or 17 films had slowest frames of 31, 41 and 47 ms. So one run had a late frame, though its share prints as 0.0%. `b0dc396` played 13 to 15, with 0.1 to 0.6% late and the slowest at 75 to 101 ms.

## The gate in a process that is short of CPU

The stall table's `starved` row, at 40 servers and 12 gateways on 4 cores under a saturating editing mix, stalled for 10 to 14 s where b0dc396 took 0.9 to 2.1.
It did not recover when the busy loops ended: about five needless detours began each second for as long as the load lasted. The detours got the blame at first,
and two changes that slowed searches and surveys did not help. Switching one thing off at a time found the cause.

| build | longest stall, ms | calm after, s (the busy loops end at 10) |
| --- | --- | --- |
| As it was | 14,356 | 122 |
| No detour for a peer whose kernel acknowledges | 1,910 | not within 30 |
| No gate | 855, 882, 1,198 | 13, 13, 14 |
| The gate stands open for 50 looks after a turn of over 20 ms | 683, 1,740 | 14, 17 |

A link's reader and writer wait at the gate with their large frames, and pings and pongs wait behind them. In a process that gets little CPU a turn takes tens of
milliseconds, so a healthy peer looks late, and a probe through an idle relay wins. The calls are then sent again, which is more large work. That chain is inferred from
these runs, not traced. The last rule was kept, since it leaves the gate alone in a process that has the CPU that it needs.
