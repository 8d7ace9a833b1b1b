# Deferred drops

**The problem.** [Idle units hold their requests](idle-units-do-not-fail-over.md) for 30 to 60 s after a server's loss, which took a rack's stall from seconds to about 100 ms.
For that minute they still needed the log. Independent testers (models) [showed three ways](../bugs/copies/idle-units-needed-the-managers-for-a-minute.md) in which that stopped clients whom ca46262b had served.
We wanted every unit free of the managers within 5 s, without bringing the work back.

## Options

| option | outcome |
| --- | --- |
| Fail all units over, paced to end within 5 s | That is 32,000 records, deltas, disk writes, deputies' sessions and rejoins for a rack. They cost 186 to 272 s of CPU, against 84 to 100 with units held. Not built. |
| Change the records at once, and let only the survivor be lazy | The log's rules would stay as they are. But every gateway still gets each record twice, and every unit must rejoin. Not built. |
| One record for the pair, from which each node derives its units' records | Its size is constant. It loses three guards that are a unit's own: the check against the managers' receipt, the head that becomes the floor, and a signature that ties the record to one unit at one epoch. Not built. |
| **One request for the pair, of ordinary claims that the log grants and defers** | Chosen. Every guard of a drop holds by construction, since it is one. |

## The rule

The log marks each unit, takes one epoch, and gives the survivor the signed records that would follow. No record changes, so nobody gets a delta, and no disk but the managers' is written.
When a client comes, the survivor takes that unit's record as if the leader had just answered, and tells the log afterwards. When the partner returns, it waives the rest, and they are as before.
`placement/deferred.go` has the argument. In short, the log treats the drop as made until it is waived, and enacts it before any other decision about the unit.

A claim is deferred by a flag of its own, so one request can mix drops that clients wait for with deferred ones. A wrong deferred drop costs only the units that are used meanwhile.
So a pair's first missed ping could ask for all its busy units at once. That is [not built](one-decision-for-a-lost-server.md#tried-and-wrong-guesses).

## What it had to get right

Each of these was found by reading, before the first run.

| hazard | rule |
| --- | --- |
| A survivor writes under the lent record and restarts. Its disk shows an epoch that the unit never had, which would put the whole cluster into a restore. | `Lacks` counts the deferred epoch. |
| A deputy refused every record older than its last delta, so that a late call could not revive a term. A lent record is always older. | It remembers each unit's last record that did not name it. With that check taken out, a deposed holder takes a write in `TestADeputyRefusesALentRecordWhoseTermIsOver`. |
| Sixteen records share a signature, and a gateway took all sixteen from a hint's answer. Fifteen may later be waived. | The answer lists those that were used. |
| The dropped copy could answer a hedged read on the old record. | That record does not stand. |
| The managers' disks are reverted to before a waiver, after which the dropped copy went on alone. A rejoin has pending replicas on every disk for that case, and a waiver writes none. | After a gap the running holder confirms its drops. Otherwise the unit waits until the dropped server is heard. |
| The answer that grants a drop is lost, so nobody waives it. | The leader enacts a drop whose partner has been up for 20 to 40 s. |
| The deputy is lost before the drop is used. | The holder waives it, and asks again. |

**What a run found.** A relief of an idle unit was held like any other request, and the log rightly refused to defer it, so it waited for the minute to end. Reliefs are no longer held.

**What a tester found.** [A restarted copy could not take over](../bugs/copies/a-deferred-drop-outlived-its-holders-disk.md) once the holder's disk was lost. And [a merge in flight](../bugs/copies/a-deferred-drop-skipped-a-meeting.md) passed for idleness.

## Cost

It still grows with the idle units, but by a line in one request, and no longer by messages and syncs.
The log's own part for 1,000 units, going and coming back, is 1.6 to 1.7 ms, against 3.8 to 4.2 if the records change (`BenchmarkAPairsDrops`, AMD EPYC, a busy machine). The leader also signs once for every sixteen.

A rack of 5 among 30 servers was lost, beside 32,000 idle units and 300 requests a second, in turn with 40f08638. That was on 4 cores of a machine with a load of over 200, so the times show only that nothing collapses.

| longest stall at the loss, ms | 40f08638 | with deferred drops |
| --- | --- | --- |
| Isolated | 833; 552; 564 | 725; 1,082; 663 |
| Killed | 1,300; 532; 661 | 1,156; 705; 716 |

One of three servers with 60,000 copies each was killed and started, in the same way. Its loss stalled requests for 162 and 420 ms, against 275 and 368. Its return took 788 and 913 ms, against 684 and 458, so waivers may have made that worse.
The `Open`s after a start carry signed records that are seldom news. Leaving those out (baaa0fec, reverted) cut a return's traffic from 3.5 KiB a unit to 1. Its stalls were then 1,505 and 1,159 ms, against 984 and 685, so the bytes are not the cause.

## What remains

- If the holder's disk is lost while the other copy is away, and the drop has no deputy or that has restarted, nothing shows that it was never used. The unit then waits for `accept-loss`, as it does after any drop.
- A unit whose survivor restarts after most managers have, before it could confirm its drops, waits for the absent server. So does every unit that loses its deputy in a power cut.
- A holder that is reverted with its memory to before a waiver could use the drop, and its deputy would take it. The managers' receipts and the signed counts find it out, as they do an only copy with no deputy.
- At level 8 the log defers nothing, so the old window stays until `upgrade finish`.

**Tests.** `placement/deferred_test.go`, `sim/copies/deferred_test.go`, and `TestSeedsAsIfLarge`, which plays the random faults with every cluster holding its idle units.
