# Hedged reads

## The problem

A dead link cost 15 to 35 ms. A paused server cost 330 ms, one that stuttered 125 ms at every stutter, and a narrow port 300 to 1,400 ms.
Those were the faults that dropped frames. A read needed every current copy: the primary for its data, and each secondary to
[confirm](confirming-reads.md) it. A shorter timer is no cure: with `suspect-after=10ms` a pause still cost 60 to 167 ms, and each wrong guess costs a resync.

## The rule

While a unit's record stands in the log, every write needs all its current copies. So any trusted one of them has every acknowledged write.
It may answer a read once most managers have said, after the read arrived, that the record stands. That needs no leader, no entry and no clock.

- **A secondary** answers only for blocks whose writes it knows every copy to have, since a failover can take the others back. It refuses if a
  write comes while it reads, or if the read names a fence that is not everywhere. No write waits for it.
- **A primary** whose secondary is 5 ms late takes the managers' word instead of that copy's, once the gateway [cannot hear that copy either](../bugs/copies/primary-put-back-alone.md#put-back-by-a-moment).
- **A manager** first applies all that its log holds, except entries that only raise floors. It answers only if its state lists its own
  process, and says no while a current copy's server is unheard since a gap. That covers managers whose disks were put back.

`model/copies.pml` checks the first two, with old disks, restarts, fences, moves and three copies, and catches six planted bugs.
`model/standing.pml` checks the third, and catches eight. Neither has nominees or snapshots. The core's seeds hedge too.

## Who asks the managers

The plan was one call for each gateway. These were weighed on paper, and only the second was built.

| | the gateway | **the server that answers** |
| --- | --- | --- |
| A server that was put back with its memory | Answers with old data, since an idle gateway holds no [signed count](signed-counts.md) of its. `GATEWAY_ASKS` in the model. | Is found out: it reports to every manager each second. |
| A late secondary | The gateway cannot tell which copy holds a large read up, and must read again. | The primary knows, and has the data ready. |
| Calls to each manager, computed for a paused rack of the full fleet | About 23,000 a second | Under 40,000, by a gap that grows with the fleet |

## How a secondary knows what is agreed

| option | what became of it |
| --- | --- |
| Each write says how many before it are not agreed | It did already. But nothing follows a unit's last write. |
| A notice from the primary, or a question from the secondary, once a unit is idle | Not built. It gives idle links work, and so turns harmless pauses into failovers. |
| Raise receipts for fences and snapshots too | Not built. Receipts stop units, and this needs no such power. |
| **Each reply has the agreed head, and a hedge passes it on. The record's floor counts too.** | Chosen. It costs 16 bytes and no message. |

## The gateway's policy

`gateway/hedge` has it. A read is late after four times the gateway's median, and at least 10 ms. One read in 32 may be hedged, and ten more a second.
A server that loses a race is slow: its reads go straight to the secondary until it passes a trial, for which no client waits.

What went wrong on the way:

| first try | what showed it | now |
| --- | --- | --- |
| A server was crowded for 200 ms after its reads became late | An even overload outlasted that: 267 hedges and diversions for 480 reads. | It is crowded for as long as it has late reads: none. |
| A read was prompt if it took less than the patience | That grows in an overload, so servers looked fit for a moment: 4 hedges in 3 runs of 40. | A read that was ever late is not prompt. |
| All of a server's late reads were hedged at once | 128 reads from a busy disk became 289 on its partner's, and a gateway with a narrow port took 33 s for a request. | Four reads, or 1 MiB, until one wins, and 14 at a time on the partner's disk: 37. |
| A small read was sent again if its secondary was late | Under a stutter one read took 105 ms. A read that is sent again can land behind a later write, which that secondary holds up. | The gateway keeps the data, and asks the primary only to confirm it. |

## Figures

In the simulation a read takes at most 15 ms beside a primary that is paused, unpowered or narrow, or whose disk hangs, even with the leader paused.

[Another entry](figures-up-to-599d1b62.md#reads) has the table, from three trials of `ed8aced4` on a quiet machine, at 3,932 requests a second. The host stole at most 0.5%.
The targets were a median of 30 ms and a worst of 42. The medians are 29 to 34, against 28 with no fault, and one kill took 46.
Reads kept 98% of their throughput in every second, and writes as little as 78%. With no fault the managers confirmed 0.2% of reads, and under a stutter 5 to 6.5%.

Work for each core with no fault, just before and just after the change, in alternate runs of `bench io`. The runs differ by more than the builds, so a cost of 2% would not show.

| | before | after |
| --- | --- | --- |
| Reads of 4 KiB a second | 7,031, 7,324, 6,389 | 7,641, 7,165, 6,472 |
| Of 1 MiB | 534, 529, 451 | 542, 522, 482 |

Twenty-four of the simulation's seeds answered about 1,700 reads without a slow copy, and `hedge-stutters`, from outside, 871. None was stale.
Eight bugs were planted in the Go code. Two slipped past: both let a read share a question that was asked before it came. They have a test now.

**Not measured:** the full fleet, three copies, cuts other than one link's, and the earlier build under this same load.
**Next:** find what takes 28 ms with no fault. That is now the limit, not the hedge.

## What it does not do

- A read of blocks whose write is in flight waits for that write. Its old content is gone, and its new may be taken back.
- The first read after a fence needs the primary. So does a read of a unit's last write, through a gateway that has never had an answer from that unit.
- Without most managers, reads wait as they did.
- Reads no longer bring a failover about, since they do not wait. The first write does, or the verdict.
- The primary's own hedge, after 250 ms, stays for partial writes and for when the managers are away.
- It does not find out a server whose memory was [put back by under a second](../bugs/copies/primary-put-back-alone.md), if its partner is silent to the gateway too. That was [closed later](managers-as-witnesses.md).

## Two failures in which hedges were suspected

- `lab chaos --seed 5` throttled s5, and s2 was called `slow`. They share a machine, and so its port. The check was wrong: it took s2 for a spare.
- `TestEvenlySlowServersBlameNobody` saw one approval of degraded writes: [a narrowed port had passed for a dead machine](../bugs/overload/narrowed-port-passes-for-dead.md).
