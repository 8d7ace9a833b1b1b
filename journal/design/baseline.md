# The baseline

Commit `f3c7630`, tagged `baseline`, is the one that later commits are timed against. It is the first on which the demo and the
tests on real processes were run together and passed: the NBD tools, a restart, and each of P1 to P5. Its benchmark is
`causeway bench io`, which later commits keep.

## Stalls

One run of `causeway demo`, on a 32-core Xeon virtual machine that was busy with other work (load 60 to 260).

| cut | verdict after | longest stall | errors | bytes moved |
| --- | --- | --- | --- | --- |
| link | 2.5 s | 43 ms | 0 | 0 |
| server | 2.6 s | 40 ms | 0 | 55 MiB |
| gateway | 2.6 s | 69 ms | 0 | 0 |
| many-to-many | 2.5 s | 176 ms | 0 | 0 |
| no safe route | 0.4 s | 386 ms on the volumes that had one | 19 | 0 |

## Throughput

`causeway bench io --duration 2s --size 256MiB`, three runs on a 32-core AMD EPYC virtual machine that ran nothing else.
The third run's host was contended, and gives the worse end of the last four rows.

| load | per core | p50 |
| --- | --- | --- |
| 4 KiB reads | 4,260–4,880 IOPS | 1.1–1.4 ms |
| 4 KiB writes | 2,270–2,510 IOPS | 3.5–4.3 ms |
| 4 KiB, 70/30 zipf | 2,740–3,130 IOPS | 1.3–1.8 ms |
| 1 MiB reads | 223–272 MiB/s | 9–24 ms |
| 1 MiB writes | 98–156 MiB/s | 22–60 ms |
| Depth 1 read | | 0.63–1.93 ms |
| Depth 1 write | | 1.10–2.95 ms |

On the Xeon the same code gave about twice as much for each core: 10,000 reads, 4,600 writes and 431 MiB/s. Waking a thread
seems to cost far more on the EPYC. Compare figures only within one machine.

## What was wrong with it

It is a yardstick, not a release. Later checks found faults in it that lose data or give wrong answers in rare
combinations; [the planted bugs](planted-bugs.md) and [a reading](reading-for-faults.md) tell how such faults were looked for.
