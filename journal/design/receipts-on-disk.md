# Receipts on the managers' disks

**The problem.** If all of a unit's copies are reverted, only a witness can tell. The [managers are those witnesses](receipts-at-the-managers.md), but [a restart made them forget](../bugs/copies/restarted-managers-forgot-the-last-writes.md) the last 0.2 to 0.4 s of writes.

## Options

| option | a manager that is killed | one that loses power | outcome |
| --- | --- | --- | --- |
| Memory, and the log every 200 ms | Forgets up to 0.4 s | The same | What we had |
| **Write before the answer, and sync every 10 ms** | Forgets nothing | Forgets about 10 ms | Chosen |
| Sync before the answer | Forgets nothing | Forgets nothing, if a sync takes under 2.5 ms | Built as 558fa48e, and reverted |
| A file mapped into memory | As the second | As the second | It would spare a goroutine's wake-up. But a page fault on a hung disk would stop the link's reader, with no bound. Not built. |

Both that were built wait at most 2.5 ms for the disk. With no bound, a slow disk makes the managers late. Writes then go on without them, and they lack even the receipts in memory that they have today.

## Measured

`causeway bench io --loads write-depth1,write-4k --duration 4s --size 64MiB`, in turn, on 4 AMD EPYC cores of a machine with a load of 160 to 300. Under 1 s was stolen in each run. All twelve nodes share one disk, which overstates what a sync costs.

| on the disk | before | write first | sync first |
| --- | --- | --- | --- |
| Saturated writes a second | 9,507; 8,159; 8,821 | 8,462; 10,070; 8,529 | 5,515; 7,699; 6,189 |
| Their p99, ms | 21; 25; 24 | 26; 21; 26 | 51; 28; 43 |
| One at a time, p50, ms | 5.9; 2.6; 8.0 | 6.3; 7.5; 8.0 | 7.4; 7.5; 8.1 |

| in a tmpfs | before | write first |
| --- | --- | --- |
| Saturated writes a second | 11,936; 12,980 | 10,197; 12,905 |
| One at a time, p50, ms | 0.93; 0.76 | 1.27; 0.89 |

So writing first adds 0.1 to 0.3 ms to a lone write, and up to 15% to the CPU of many. Syncing first costs over a quarter of the throughput here.
By calculation, a busy fleet would also have each manager's disk sync without a pause, thousands of times a second.

**Why the sync was not kept.** It closes the last 10 ms only on quick disks, and the larger gap stays whatever the managers do.

## The gap that stays

Writes must go on when most managers are dead, and those then have no receipt to keep. `TestEveryCopyIsPutBackAndEveryWitnessForgets` is that history.

| way out | why not |
| --- | --- |
| Wait for the managers | No write without them, which P4 promises. |
| Sync the receipt at the gateway | It would close the gap, since restarted copies wait for every gateway. Gateways have no disk, so every installation would need a new folder for them, and a rule for one that is full or hung. Not built. |
| Sync it at a third server | No restarted copy waits for a server that its record does not name, and two servers have no third. |

So the guard against old disks is still the one place where a time-out can cost a right answer.

## Where the cost is

Each part was taken out in turn. The figures are the managers' CPU time over the servers', which is steady where the rates are not. They are from `bench io` in a tmpfs, twice each, on 4 AMD EPYC cores of a very busy machine.

| | saturated writes | one at a time |
| --- | --- | --- |
| dae66154 | 0.19, 0.20 | 0.45, 0.42 |
| Nothing is saved | 0.17, 0.20 | 0.41, 0.41 |
| Only the hop to the writer's goroutine | 0.24, 0.23 | 0.58, 0.56 |
| That, and the timer for its patience | 0.27, 0.25 | 0.61, 0.60 |
| That hop, and the write | 0.34, 0.34 | 0.93, 0.87 |
| All but the sync | 0.38, 0.37 | 1.09, 1.04 |
| All | 0.37, 0.37 | 1.12, 1.10 |

So over half is the write itself, a quarter is the hop, and the rest the timer. Each is there so that a hung disk cannot stop the manager's memory from taking receipts.

| way out | why not |
| --- | --- |
| Write on the link's reader, or with a raw call that wakes no monitor | A hung disk would stop that reader, or the whole process. |
| Memory in `/dev/shm` before the answer, and the file later | A restarted container would forget what a restarted process now keeps. |
| No timer: the next round finds the write overdue | It saves a fifth of the cost, and a hiccup of the disk would then make a lone gateway's managers late. |
