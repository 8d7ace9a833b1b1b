# Closed logs

## The problem

A [deputy](the-deputy.md) deleted its log as soon as a record no longer named it. Testers (models) lost acknowledged writes in three ways that share this cause:
a dismissal followed by rot on the only copy, a rejoin that could not read a block, and a restore of the managers. A copy is never deleted on so little.

The rule is now that of a copy. A log goes when its unit has two current copies that lack no block, or when its volume is destroyed. Anything else only closes it.

## Who remembers a closed log

| option | outcome |
| --- | --- |
| The unit's record lists its former deputies. | Not built at first, and [added later](#the-record-lists-them-after-all). `status` and the guards would see them. But each hiccup would edit a list in the record, a restore would have to rebuild it, and a deputy that missed a restore, or was removed and joined again, would still need another way. |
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
| They give way on demand, oldest first. | Taken at first, and [withdrawn](#closed-logs-no-longer-give-way). It held only for a log whose primary said in the last round that it serves and lacks no block. The log of a unit that waits is never deleted. |

A write cannot wait for files to be removed, since a refusal dismisses the deputy. So the files may pass their limit by a quarter while space that is due is being freed.

Below level 9 a closed log repairs nothing, and goes once its unit's record has two current copies.
At first only the record that closed it counted there, and a tester (a model) found that a restarted deputy kept its log until the upgrade was finished. The keeper now fetches the record, with a request that the last release answers too.

## After a restore

With its primary gone, a unit's stale copy and a log may have every write. But the log may have been closed, and the primary have written alone, with no disk left that says so.
A relief would then serve old data unasked. So the unit waits as before, but keeps its deputy. The copy applies the log, and `accept-loss` then loses only what no disk has.
A story in which the gone server had relieved its partner expected that partner's old data. It now gets the last write, from the gone server's own deputy.

## The record lists them after all

Asking the keeper fails just when it matters: a deputy is usually dismissed because it is away. So `accept-loss`, `node remove` and `disk-lost` [gave such logs up unasked](../bugs/copies/closed-logs-had-no-duty.md).
The keeper's showing still says when a log may go. The record now says who may have one.

| option | outcome |
| --- | --- |
| Keep the dismissed deputy in the record, flagged. | Not built. Every rule of the replica that asks whether there is a deputy would have to ask again whether it is a real one. |
| Name the keeper as an offered deputy as soon as the primary is gone, even if the keeper is away. | Not built, though every guard would then work unchanged. After a power cut, a primary that returned could not dismiss it until the absent copy had been heard. |
| A list that only the managers keep, with two new duties. | **Taken.** The entry that ends a term adds to it, and a second current copy that lacks no block clears it. |

The three objections in the first table turned out small. A hiccup ends in a rejoin, which lists nothing. A restore and an upgrade rebuild nothing: the leader lists whatever a keeper shows and a degraded unit's record misses.
A dismissed deputy may never have begun its log, and then shows nothing. So the leader now makes the offer from the list, and the stale copy finds the log empty. Waiting for a showing would have held `accept-loss` up for ever.
At first such an entry also made `accept-loss` wait for an absent stale copy, which could have gained nothing. A keeper that reports no log, or shows one with no acknowledged write, now corrects the list.

No entry's outcome depends on the list. Logs of level 9 were stored before it existed, and a `remove` that had succeeded there would have been refused on replay.

## Closed logs no longer give way

Giving way deleted the only second copy of acknowledged writes, to make room for others. That is a loss under default settings, whatever it buys.

| option | in a story with `deputy-log=4MiB` and three busy units | outcome |
| --- | --- | --- |
| They give way. | Rot on the first unit's only copy gives `EIO`. | Withdrawn. |
| They stay, within the one limit. | Not run. The first log to fill the space would cost every other unit its deputy at its next write. | No. A live log gives a whole relief, and a closed one only part of the writes. |
| They are bounded by the disk alone. | Not run. | No. A start reads every log, and keeps 32 bytes or so for each entry. |
| They stay, and may take as much again. | The first two logs each take over 3 MiB, and every block is repaired. | **Taken.** |

The price is up to twice `deputy-log` on a deputy's disk, and that a server whose room is spent stays no deputy until those units have two copies.
Servers tell the leader when under an eighth of their room is left, and the others then choose them last. Only the log of a unit that a restore did not find still gives way.
