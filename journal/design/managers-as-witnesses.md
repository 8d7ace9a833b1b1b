# The managers hear of each write before it is acknowledged

## The problem

A server that was put back by under a second [could serve old data](../bugs/copies/primary-put-back-alone.md#put-back-by-a-moment) on the managers' word, since they heard from it only once a second.
So could copies whose disks were all put back by that much, if the gateways had restarted. An experiment (`e67d4f0a`) closed the first case for a primary, and was undone for its cost.
A wrong answer is worse than that cost, so the rule is back, and on by default.

## The rule

No copy acknowledges a write until most managers have answered a call that it made afterwards. The call leaves a [signed count](signed-counts.md) with them, and a primary's has the unit's floor.
One round of calls covers all that waits on a server. `member/count_rounds.go` has the argument, and `server/count_guard.go` says what waits.

| what the experiment lacked | why it matters |
| --- | --- |
| Secondaries wait too. | One that was put back answers a hedge, or takes over. |
| The call has the floors. | A count shows only a process that runs on. A disk that was put back is found out by the floor. |
| An only copy's reads wait. | No partner confirms them, so nothing else makes it meet a manager before its next report. |
| A request to the log waits. | Only the leader hears it, and that may be the one manager that missed the count. |
| A read of a write that waits, waits too. | It would show what a snapshot can still take back. |
| Late managers are waited for once. | The experiment waited 100 ms at every write while most were away. |
| One call is in flight to each manager, and is routine. | The experiment made a new call in each round, for which links search for a detour. Every server would do so for one paused manager. |

The last five were found by reading. The fourth and fifth have no test of their own.

Most managers are late after 100 ms. Nothing then waits until they answer that quickly again, which is tried once a second. [Slow ones](../bugs/copies/slow-managers-were-awaited-at-every-write.md) got a rule later.
What acts without a partner gives them 1 s first: a snapshot breaks the connections to just those managers that remember, so their lateness is what such a process would meet.

`never_put_back` in a server's settings waives all of it, and the [bound on the log's lag](../bugs/copies/log-fell-behind-the-writes.md#bounded-again).

## Options

| option | what became of it |
| --- | --- |
| Stop the managers confirming reads | Not built. It costs hedged reads, and a failover still gives the same wrong answer. |
| Call while the disks sync | Not built. It would hide a round trip, but no floor is known by then. |
| Ask with the call that confirms reads | The experiment did. Its answer waits for the manager's disk, and it has no room for floors. |
| Make every read wait too | [Built later](../bugs/copies/a-pair-confirmed-its-own-old-reads.md). It finds out a whole pair that is put back with its memory at once, and not at its next report. |
| Put the call behind level 7 | Needless. The last release refuses it, and has kept the count by then. It takes floors only from reports. |

## Tests

In `sim/hedging`, three tests put back a primary, a secondary and an only copy. A fork of the links plays the forgotten write, and cannot run the server's rule.
So each test first makes a real write, finds which managers would then know a snapshot from before it, and lets only those hear the fork.
`TestCopiesWhoseDisksArePutBackByAMomentServeNoOldData` needs no fork. No real snapshot of a machine's memory was tried.

With one manager dead, paused, cut off or slow, no write takes over 20 ms (`TestNoWriteWaitsForOneManager`). With two, one write of 200 does, and takes under 220 ms (`TestOnlyOneWriteWaitsForMostManagers`).

A story of three copies failed, since it needs two old disks to serve, and they no longer did. Its write now goes unheard by the managers.

## Cost

Each write waits for two round trips to the managers: the secondary's, and then the primary's.

`bench io` and `bench cuts` ran as in [performance](../../docs/performance.md), on an idle virtual machine with 32 EPYC cores. Each build took turns with c42e6f0d, three times.
`f7fb5d1d` has all the earlier fixes, the [kept counts](../bugs/links/a-higher-count-hid-a-snapshot.md) and the [new nonces](../bugs/links/nonces-repeated-after-a-snapshot.md). `0f9be790` adds only this rule and the bound on the log's lag.

| | c42e6f0d | `f7fb5d1d` | c42e6f0d | `0f9be790` |
| --- | --- | --- | --- | --- |
| Reads of 4 KiB for each core | 24,698; 27,791; 27,347 | 26,254; 23,442; 24,974 | 22,584; 27,121; 28,191 | 26,140; 28,769; 27,176 |
| Writes of 4 KiB for each core | 4,269; 5,357; 5,138 | 5,145; 4,917; 4,920 | 4,567; 5,254; 5,824 | 2,655; 2,816; 2,773 |
| The same, in all | 21,800; 24,714; 22,974 | 23,585; 23,239; 22,990 | 23,562; 23,894; 26,324 | 19,121; 21,129; 19,983 |
| Their p50, ms | 3.9; 3.4; 3.3 | 3.5; 3.6; 3.4 | 3.6; 3.5; 2.9 | 4.4; 4.0; 4.3 |
| Writes of 1 MiB for each core | 334; 345; 360 | 337; 302; 315 | 345; 321; 368 | 266; 290; 276 |
| Stall at a cut link, ms | 31; 15; 19 | 41; 16; 22 | 28; 16; 15 | 23; 17; 20 |
| At a killed server | 29; 31; 34 | 28; 34; 31 | 34; 29; 31 | 32; 31; 28 |
| At an isolated server | 58; 65; 60 | 69; 68; 73 | 60; 63; 66 | 67; 63; 65 |
| At a paused server | 306; 317; 307 | 323; 304; 310 | 315; 312; 312 | 316; 308; 311 |

So this rule takes over 40% of small writes' work for each core, and about an eighth of large ones'. The links' two fixes take at most 9% of large writes'; they were not timed apart from the earlier ones.

A large fleet was not measured. A server's rounds are 20 µs apart for each node, so that a manager gets under 50,000 calls a second. By that, a write waits up to 21 ms more among 520 nodes, and 69 ms among 1,720.

With six labs and a compiler on four cores, `TestLabChaosOnMachines` failed once. Its clients had not caught up after 30 s, though requests took 40 ms once sent, and its nodes had waited 18 times as long for a core as they ran.
With three labs on those cores it passed. The earlier build was not tried as starved, so this rule's cost may have had a part in that.
