# Large work gives way

## The problem

A quiet volume's p99 rose from 0.5 to 20 ms when another volume on its gateway read video. Go polls sockets only when nothing else can run, or after 10 ms,
so a small request waited behind every runnable MiB. A second connection did little for that, since the wait was for the processor.

So large work waits at a gate, which lets each processor do 256 KiB for each poll. It does so only within half a second of a small request.

## The first gate

It stood before every slice of large work, on links too. Our first governor counted the wait there as lateness, and kept its rule that processors must also be 85% busy.
They seldom were, since work passed only as they fell idle. Three runs of 2 s each, on 32 quiet cores:

| beside 1 MiB requests at depth 32 | reads: quiet p99 ms | hot stream keeps | writes: quiet p99 ms | hot stream keeps |
| --- | --- | --- | --- | --- |
| The gate, and the old rule | 13, 13, 10 | 51 to 66% | 25, 25, 21 | 70 to 95% |
| One more processor when work waits 250 µs and they are 55% busy | 4.5, 6.8, 6.8 | 73 to 86% | 14, 19, 17 | over 100% |
| Four processors while the gate is busy | 4.4, 4.2, 4.1 | 77 to 81% | 13, 13, 12 | over 100% |
| Four processors, and no gate | 10, 11, 10 | 92 to 100% | 11, 11, 11 | over 100% |

We took the third, with twice the cores in use, and two, whenever 64 MiB a second passed the gate. That had two prices.

**An editing mix cost 14 to 20% more CPU.** We first found no cause, because we compared profiles. Counting showed it at once: for each request a gateway made 2.5 `futex` calls
against 0.1, and 4.9 context switches against 1.8. Any video beside small requests brought spare processors, which woke each other.

**A starved lab collapsed.** The stall table's `starved` row, at 40 servers and 12 gateways on 4 cores, stalled for 10 to 14 s where `b0dc396` took 0.9 to 2.1, and went on taking needless detours
afterwards. The detours got the blame at first, and two changes that slowed searches did not help. Switching one thing off at a time found the cause.

| build | longest stall, ms | calm after, s (the busy loops end at 10) |
| --- | --- | --- |
| As it was | 14,356 | 122 |
| No detour for a peer whose kernel acknowledges | 1,910 | not within 30 |
| No gate | 855, 882, 1,198 | 13, 13, 14 |
| The gate stands open for a second after a turn of over 20 ms | 683, 1,740 | 14, 17 |

Pings and pongs waited at the gate behind their link's large frames, so a healthy peer looked late. Its calls were sent again, which was more large work. The last row was a patch on that.

## Where the gate stands now

A link is a queue that small frames share, so work in it should be finished, and not held back. The gate now stands only where large work enters or leaves a node: at clients' sockets and
at the disk. The patch is gone. Processors double when they are 75% busy while the gate is, and not otherwise.

Each figure is one run of 2 s on 32 quiet cores. The starved lab had three cores and one trial of each build, and the first gate's p99 is from runs of 6 s.

| | quiet p99 beside reads, ms | beside writes | editing, MiB/s a core | starved: longest stall, ms |
| --- | --- | --- | --- | --- |
| `b0dc396` | 11, 12, 12 | 14, 15, 16 | 170, 180, 188 | |
| The first gate, with its patch | 6.2 to 7.0 | 12 to 13 | | 3,677 |
| Links wait for one poll at most (`7afda6f`) | 4.9, 5.1, 5.3 | 16, 18, 20 | 169, 177, 181 | 1,612 |
| That, with 1 MiB for each poll | 6.0, 7.6 | 12, 13 | 165, 183 | |
| That, with the spare processors | 6.3 | 10 | 133 | |
| Only links' writers wait | 5.5, 6.0 | 11, 11 | 182, 185 | |
| **Links never wait** | 4.6, 4.9 | 12, 13 | 184, 191 | 1,202 |
| That, with four processors held | 7.1 | 9.2 | 131 | |

A gate that is always in use would be simpler still. It gave large reads more processors, and so more in all, but we could not tell its cost for each core from the noise.

## Beside writes

No row reaches the target of 8 ms. Calls keep their order, so a small read waits behind the 8 MiB that a unit may have under way. A primary's processor needs about 0.9 ms for each MiB,
to open it, seal it again and sum it. That cause is inferred from those figures, and from the small gain of four processors.

A second connection for large writes would end the wait. But every pair that carries video would then need two detours at a cut, so we did not build it.
