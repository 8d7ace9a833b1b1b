# One table of duties

**One table says what a server is needed for, and one function says what is left of a unit without some servers. Commands and advice ask only those.**
They are `placement/duties.go` and `placement/left.go`.

## The problem

A server can have a current, stale, quarantined, spare or dropped copy of a unit. It can be a source, a target or a deputy, or keep or build a shard.
Each guard listed those by hand. In dae66154 the control plane asked for a server's copies in 34 places, and for its deputies' logs in one.
So deputies and shards, the two newest roles, escaped `remove`, `disk-lost`, `maintenance`, the check of racks, `recover` and `status`. Of twelve scripts that showed such faults, ten still failed when this work began.

A is the primary below, B the dropped copy, and D the deputy.

## The table

A duty is a bit, since a server can have several for one unit. `Unit.Duties` yields them from the record, so the table stores nothing and cannot disagree with the log.
A test fills every field of a record that can name a server, and fails if one has no duty.

`LeftWithout` has four answers: a current copy, the dropped copy with the log, an old copy, or nothing. Callers differ only in whom they do without.

| caller | does without | because |
| --- | --- | --- |
| A dry run, `maintenance`, `recover` | The servers named, and all that are down or have no disk | It must warn of what is not at hand. |
| `accept-loss`, `remove`, the advice of `status` | Only those that an operator has given up | A silent server may return, and must not be written off unasked. |

Released logs must replay unchanged, and their refusals name the first unit of a list. So the log's rules take a format, and the leader runs the newest rule itself below level 9.

## What it costs

No request of a client asks the table. The dry run of `disk-lost` does, under the leader's lock, and it sorts a server's units twice now.
These are three runs of each version in turn, on one core of a shared AMD EPYC, with 0.2 s stolen from its 32 cores meanwhile.

| units on the server | by hand | by the table |
| --- | --- | --- |
| 20 | 2.7 µs | 5.0 to 5.7 µs |
| 20,000 | 6.5 to 7.3 ms | 9.2 to 11.6 ms |

## The choices

None of these was timed. They differ in what they risk, and only the chosen ones were built.

### Removing a deputy

- *Refuse only while the primary is down.* The log learns of a death seconds late, and a removal in those seconds loses the writes.
- *Ask, as for kept files.* Scripts pass `--yes`.
- **Refuse until D or B is declared lost.** A stale copy is treated so too. The drain waits for B's return or rebuild.

Maintenance is laxer, since a reboot keeps the log. It waits only while A does not answer.

### Accepting a loss while D is away

- *Warn, and name D.* The warning comes in the command that `status` has just advised.
- **Refuse until B answers that it can take no more, or D or B is declared lost.** That costs a second command when D is really gone.

`status` cannot ask B at each call, so from level 9 B reports the units whose logs it has exhausted, and only those get the command.
A timer was the other way, and would have advised a loss in the middle of a long relief.

### The end of a move within A's rack

- *Hand D over to the target.* The target would have to compare itself with the log, as a restarted primary does, while A's last changes are in flight. That is a new path in the replica for a rare case.
- *Refuse the end, and let the move run.* The target would even be a third disk. But such moves keep their places under the caps, and B's rebuilds, which would release them, need those places.
- *Pause as soon as there is a deputy.* Every hiccup would pause, and then replan, each move of a drain.
- **Pause in the entry that would end it.** The claim is a compare-and-swap, so a pause that comes first in the same entry outdates it. That needs no new rule of the log, and so holds at level 8.

### Where a declaration lives

The review asked for it to be in the node's record alone. It is there now, and that settles the dropped copy and the choice of a deputy.
But the two flags in the unit's record stay, and are cleared when the disk turns up. A server that is back on a new disk is no longer given up, while the disk that had the unit still is.
With only the node's flag, replacing A's disk would have taken back the word that lets B use a restarted deputy's log.

Ending the term in the entry that declares B lost was the first idea. A may have died just before, so that a wrong declaration would end the last log. Only a living primary dismisses its deputy now.

## The invariant

`TestNoCommandThatListsNoLossLosesAWrite` has an operator run only the commands that list no loss, and destroy each disk that they give up. Every acknowledged write must then be read, with no loss accepted.
The first 8 seeds passed. Of the first 100, 13 failed, all for [one bug](../bugs/operators/declaring-a-running-server-stopped-a-unit.md) that nobody had suspected. With that fixed, 200 passed.
