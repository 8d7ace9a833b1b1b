# Closed logs

## The problem

A [deputy](the-deputy.md) deleted its log as soon as a record no longer named it. Testers (models) lost acknowledged writes in three ways that share this cause:
a dismissal followed by rot on the only copy, a rejoin that could not read a block, and a restore of the managers. A copy is never deleted on so little.

The rule is now that of a copy. A log goes when its unit has two current copies that lack no block, or when its volume is destroyed. Anything else only closes it.

## Who remembers a closed log

| option | outcome |
| --- | --- |
| The unit's record lists its former deputies. | Not built. `status` and the guards would see them. But each hiccup would edit a list in the record, a restore would have to rebuild it, and a deputy that missed a restore, or was removed and joined again, would still need another way. |
| A file on the deputy lists its closed logs. | Not needed. Whatever a start finds, and no record names, is closed. So closing is durable with no write, also on a full disk. |
| A primary with a bad block asks every server. | Not built. Its cost grows with the fleet, and nothing would ever say that a log may go. |
| The deputy asks until it is told that the log may go. | **Taken.** It extends what [bypassed logs](../bugs/copies/a-deputy-that-turned-up-deleted-its-log.md) already did. |

The question goes through the leader, who knows the primary, and it also tells the primary where the log is. So a primary that has restarted, or is new, learns of it within one round.
That is 2 s, and a millisecond more for each closed log, up to 20 s. Until then a read of a rotten block gives `EIO`, and a refill lists the block as missing. Both mend by themselves, since the log stays.

Each rejoin now costs one more request, which all the units of an event share. A log lasts about 50 ms longer, and one that a relief closed up to a round longer. Three stories that looked for files at the instant of a rejoin now allow that round.

## Blocks that stay missing

A unit that has lost a block for good would keep every later log for ever, and fill its deputies. Asking whether the log has any of the missing blocks needs the lists of all copies, which are unbounded.
So such a log is vetted as a replaced copy is: the unit is scrubbed with the log among the donors, and unproven blocks go to `kept-` files. Only units with missing blocks pay for that.

## Space

A deputy that fills is dismissed, so its closed logs take all its space just when others need some. If they never gave way, that server would be no deputy for the rest of the absence.

| option | outcome |
| --- | --- |
| Closed logs never give way. | New writes would go to one disk, to keep a second copy of older ones that repairs only rot. |
| They may fill three quarters of the limit. | It deletes logs that nobody needs the space of. |
| They give way on demand, oldest first. | **Taken,** but only for a log whose primary said in the last round that it serves and lacks no block. The log of a unit that waits is never deleted. |

A write cannot wait for files to be removed, since a refusal dismisses the deputy. So the files may pass their limit by a quarter while space that is due is being freed.

**What is left.** Rot that nobody has found when a log gives way is lost, as for any unit that writes alone. That shows in a metric and a warning, and not in `status`.
The guards do not know of closed logs, so `node remove` of their keeper asks nothing. Below level 9 a closed log repairs nothing, and goes once its unit's record has two current copies.
At first only the record that closed it counted there, and a tester (a model) found that a restarted deputy kept its log until the upgrade was finished. The keeper now fetches the record, with a request that the last release answers too.

## After a restore

With its primary gone, a unit's stale copy and a log may have every write. But the log may have been closed, and the primary have written alone, with no disk left that says so.
A relief would then serve old data unasked. So the unit waits as before, but keeps its deputy. The copy applies the log, and `accept-loss` then loses only what no disk has.
A story in which the gone server had relieved its partner expected that partner's old data. It now gets the last write, from the gone server's own deputy.
