# A dropped copy returns through its deputy's log

**The problem.** A refill has a copy forget its head. If the primary's disk was lost meanwhile, the copy could not take the deputy's log, and the writes since the drop were lost although two disks had them. Every absence of over a MiB ended in a refill, and so did every restart.

## Options

| option | result |
| --- | --- |
| Keep the old mark through the refill, and [redo the log from there](mending-from-the-log.md) | **Built, and removed.** The mark was in memory, so a restart lost it. It also failed across a snapshot, and if the refill had sent a write that the deputy never got. |
| The primary offers a refill, and the copy refuses it | The prototype. The primary had to guess when to offer which, and kept a rolling tail. |
| **The primary always asks to catch up, and says where its tail begins** | Chosen. A copy that is further behind takes the log, and the primary asks again. A refill follows only an answer which shows that nothing else helps. `replica/return.go` has the rule, from level 9. |

The tail needs no new rule. At each such answer the primary awaits the copy anew, since the copy is about to get all that came before.

## The risks, and what settled each

| risk | the rule |
| --- | --- |
| Writers outrun the copy. In the prototype they filled the log, and had the deputy dismissed. | They may add as much as the copy lacked at first, and half of what it gains. They wait for no copy that has gained nothing for 120 ms. |
| The copy waits for a deputy that only the primary can reach. | Links relay through the primary, which dismisses a deputy that it cannot reach either. The managers replace a copy that gains nothing. A deputy that refused its log for 5 s [used to](../bugs/copies/a-page-outlasts-its-wait.md) bring a refill. |
| An operator's copy rates are ignored. | The copy pays for each page from its own server's budget. A relief never waits for that. |
| Thousands of copies wait their turn at one deputy, and are asked 50 times a second. | The pause doubles, up to 320 ms, while a copy gains nothing. |
| The managers take a long return for a stalled copy, and rebuild it. | The primary reports its progress. A refill that follows is measured afresh. |
| The copy has restarted, perhaps on an old disk. | Its head, term and salt must be ones that the primary has had. Any other disk is refilled, or set aside, as before. |
| A rollback lies between. | It is made of ordinary changes, which a relief takes too. |

## What failed on the way

- **Any 5 s of failures brought a refill.** A tester (a model) lost writes twice by that: the copy's own disk was full, or its own link was cut for 11 s. The log was sound both times.
- **A return stood still for ever, with default settings.** A page with a write of one MiB is larger than the limiter's burst, which refused it. The first stories had set a rate, which cuts a payment into steps.
- **Writers went on waiting for a copy that had died.** The tick that would have let them go was asked for after the last output had been taken.
- **A writer of whole chunks got nothing.** Each page was one change, and half of one rounded to none.
- **A primary asked without a pause** for as long as the copy waited for its own relief. A seeded run never fell quiet.
- **A copy that a catch-up had carried into a later epoch** than the log's end was taken for forked.

## What it costs

The lab is that of [the gate's timings](never-fork.md#what-it-costs). A writer of 256 KiB at depth 4 overwrote 64 MiB for 6 s, and the secondary was paused for 1 s.

| three runs | by a refill | through the log |
| --- | --- | --- |
| The return took | 0.3 s each time | 4.4, 2.8 and 4.3 s |
| The writer's mean rate, in MiB/s | 223, 148 and 322 | 169, 121 and 112 |

No deputy was dismissed. In the simulator, writers that outran a narrow link waited up to 1.24 s for a write, where a refill keeps them under 1 s. That was [mended](../bugs/overload/writers-waited-long-for-a-return.md).
A copy no longer waits for each page's sync before it asks for the next. On disks with syncs of up to 40 ms, a relief of 16 MiB took 2.9 s before, and now takes under 2.

A refill also read each changed block from the primary, and so found rot there. A return leaves that to reads and the scrub, and the returned copy has those blocks from the log.
