# Closing the stated limits

The guarantees listed several ways to a wrong answer as limits. Each was written as a story, seen to fail at `541eb71`, and then
closed as far as any node has evidence. [Late writes](late-writes.md) have their own page.

## A log that has lost its end

The known gap was a log that passes the lost epoch again before the server that knows is heard. Looking for what else the log
gives out found a worse one. A generation takes no epoch, so managers put back by one connection showed no loss at all. The next
writer got the same generation, its first write had the same number, and the unit acknowledged it as a repeat without storing it.

| option | why not |
| --- | --- |
| Decide nothing after a restart until every server is heard | One dead server would hold the cluster after each power cut. |
| A random name for each term, kept by the servers | A file to sync at each failover, and records also arrive from the other copy. |
| Skip a fixed number of epochs | A snapshot of stopped managers skips the same number both times. |
| Skip a random number at every election | Each failover would pay a commit, and make the epochs long. |
| **Skip a random number when no majority of the processes has run throughout** | Chosen. The epoch is then its own history's name, and no server stores anything new. |

The first version also skipped when only the leader restarted, if it was back in time to be one of the first two in the next term.
That is safe, but would stop an older manager during an upgrade. A new leader now waits up to 1 s for the rest in that case.

With the loss found, the story still read old data after the restore. Both copies had gone on alone, and the higher head
belonged to the one with fewer writes. Such a unit now waits for an operator.

## Copies that are put back

The log knew a unit's head only as of its last approval, so a day of writes could vanish unnoticed if the gateways had restarted.

| option | why not |
| --- | --- |
| Tell the log before each acknowledgement | It puts the managers on the path of a write. |
| A restarted only copy always waits for an operator | Every power cut with a degraded unit would need one. |
| A counter for each server, on its disk and in the log | A second file to sync, and a stale counter would stop units that lack nothing. |
| **Raise each written unit's floor just afterwards, without an epoch** | Chosen. The check at a restart was already there, and it covers two old copies too. |

## Made-up generations

| option | why not |
| --- | --- |
| The gateway asks the log about each new one | Changing gateways would need the managers. |
| A signature from the gateway that fetched it | A longer header on every write that `attach` sends. |
| A ceiling on the servers | They could only refuse or say "busy". After the counter jumps, that would fail or degrade other volumes. |
| **The counter overtakes what servers report, under a ceiling on the gateways** | Chosen. A workstation that may write could already take the volume, so only "for good" had to go. |

## Clocks

Every use of `time.Now` that leaves the process, or loses its monotonic reading, was looked for by name (`Unix`, `UTC`, `Round`,
`Truncate`, `ModTime` and the like). In the nodes there are two: certificates' validity, and the time shown beside a decision.
