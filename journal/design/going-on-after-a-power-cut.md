# Going on after a power cut, with one command

## The problem

A restarted copy waits for every node that may know of a later write. Among 520 machines some always stay down: at 0.5%, 45% of cuts
lose a gateway and 87% a server. A trial as an administrator found that one absent gateway stopped every unit, that each absent disk
needed its own command, in an order that only the runbook gave, and that `status` promised moves that never began.

## Options

| option | result |
|---|---|
| Go on by rule, once most machines are back ("rule C") | A prototype served 96 of 96 units in 9 to 11 s. It also lost a write twice when a disk was put back by 0.06 s, and with dead managers that window has no bound. Not the default. |
| One new log command that gives up all the absent nodes | Atomic, but a second set of rules beside `disk-lost` and `remove`, and useless in the middle of an upgrade. Not built. |
| Drop the absent copies as stale, so that a return needs only a resync | Cheapest on return. But the right disk would then be guarded only by the checks for strays, where a quarantine guards it outright. Not built. |
| **A loop over the three existing commands** | Chosen. It has their safety argument and their tests, and works at level 7. |

The setting `recover-after` runs the same client inside each manager, so there is one code path. It is off by default.

## The evidence

No check can prove that no disk is old: `TestRecoverKeepsTheDiskThatWasLastToKnow` is a history in which every running node sees a plain
power cut. It waits by default. After the command it serves old data, stops when the right disk returns, and that disk is intact.

The checks that can be made are doubts, which stop the unattended run and need `--force`:

- Half or more of the managers, gateways or servers are away. An only copy leaves receipts with a majority of one of the first two.
- A running manager's log is empty or damaged. Raft's quorum may then have been that manager and the absent one.
- A surviving copy is below its floor. A disk is put back whole, so this speaks against the server's other copies too. The copies are asked, since the log cannot know.

A node is offered only once it has been awaited for 10 s in which no further node arrived. Counting arrivals by a high-water mark keeps a
crashing node from putting that off for ever.

## What went wrong

**The first version declared both servers of a unit lost.** On a lab of 12 servers under load, with two absent, one unit of 16 had both
its copies away. No data was destroyed, but `status` went from "bring them back" to "accept the loss on any working server", and if the
first server alone returned, its good copy needed `accept-loss`, which shuts out the volume's clients. The simulation had only brought
both back. With 40 partners a disk, any two absent machines share units, so this is the usual case. From level 8 the entry lists such
units, and the log leaves them as they are.

**A copy reports one wait at a time.** With three copies the survivors name only the gateway, and the absent server would have needed a
third question. The list now takes in every absent holder of a waiting unit.

## Figures

On that lab, with a manager, a gateway and two servers away, `recover --yes` took 45 s, of which 30 are its three waits of 10 s; the last
is skipped when every unit is served. Units served about a second after the second question.

## What is left

A server that returns with writes that were under way at the cut stops those units until an operator runs `accept-loss`. No disk knows
which of its last writes were acknowledged. Weighing only its agreed head would spare that, but would miss a partner that was put back by
less than a write, so it stays a stop.

## With deputies and archives

These came later, so `TestRecoverWhileADeputyLogs` cuts the power while a deputy logs, and keeps each of the three servers, and each two, away. It found one fault.
With the primary away, its units stayed unavailable after the command, and `status` advised accepting a loss, though the deputy and the other copy had every write.
A relief waited for the primary to be heard, since the managers had all restarted. The loss of its disk now stands in for that, but only if the deputy has restarted too,
for only then did the copy check itself against every receipt ([no longer](../bugs/operators/a-running-deputy-gave-no-relief.md)). The listing still counts such units as stranded, since it cannot know that the log will fit.

On a lab of six servers under 1,600 requests a second, with a deputy logging and its primary and a gateway away, the command took 11 s, 10 of them its wait. Every unit was then served,
and no answer was wrong.

An archive loses nothing when five of a set's servers are given up, and return.

Polling a lab without pause showed `0 unavailable` for a tenth of a second after a gateway's removal, a second before any unit was served. A script that waited for
that line went on too soon. The steps between the removal and the servers' next reports now count as waits.
