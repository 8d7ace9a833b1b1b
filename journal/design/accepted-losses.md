# Accepting a loss, and restoring the managers

## The problem

A disk was replaced, and the other copy's server died three seconds into a refill at 1 MiB/s. `accept-loss` said that
only the writes made alone would go. There had been none, and 60 of 64 MiB then read as zeros. When the dead server
came back, a resync overwrote its copy with those zeros.

A restore had the same flaw: it went by the backup and the heads alone. A volume made since came back with units of
2 TiB, and a unit that was on no disk in reach read as zeros.

## Errors for what a copy lacks

A copy has a head only once it is whole, so asking it settles which case this is. The options were weighed, not measured.

| option | why not |
| --- | --- |
| Mark every absent block bad in the store at acceptance | A unit of 2 TiB needs 2 million chunk records, and bad blocks count as used space. A move would send them all. |
| A flag in the log, and every hole is an error | Zeroing would have to write real zeros, and the true holes of the chunks that did arrive would be lost. |
| The flag, and the primary orders "all bad" ahead of a chunk's first write | That step moves no head. After a crash one copy could have it and the other not, with equal heads, and the next write would leave errors on one and zeros on the other. |
| **The flag, and each copy takes that step for itself** | Chosen. An absent chunk and an all-bad one read alike, so the copies may differ in it. |

The price: nobody knows which absent chunks were simply never written, so they give errors too. A stale copy whose resync
had begun has no head either, and is treated the same way. Zeroing whole chunks is ordered by half chunks,
[each with its own number](../bugs/copies/trim-lands-twice.md).

## Keeping the other copy

Renaming the unit inside the returning server's store would have let that server be refilled at once. But it needs a new store
op and twice the room, and the copy must then be found again. Instead the log lists the copy as set aside, and picks another
secondary. Going back is an acceptance like any other, so it can be undone too. With no third server the unit stays on one
copy until an operator chooses, and `status` says so.

## What a restore can know

Each server keeps a catalog of what the log last told it. It is saved in the background, at most five times a second, because a sync
before each use of a record would lengthen every failover. That is safe for the unit size, which never changes: any description is right, and with none the
volume is not served. A later size is also shown by the data. A change in the last fraction of a second before every holder stopped can be missed.

A wrong first guess: that a list of deleted IDs would do. A log that has lost its end gives an ID out again, so each entry carries its
epoch, a deletion never removes a volume that still has data, and a unit made since the fork ignores what the lost history says of its ID.

One case is left with no evidence: a copy that was out of reach while its partner wrote alone, where that partner is then given up. The
restore serves the copy, and its decision names the volumes.

## A move keeps the last good copy

A unit on one copy was moved. Its target lost its disk while `FinishMove` was on its way to a paused majority, the move committed, and the healthy
source deleted the data. The log hears of a lost disk only at the next join, so no check at the commit can close that gap.

| option | why not |
| --- | --- |
| Ask the target again before the source deletes | It only moves the gap: the target can fail just after it answers, with the unit still on one disk. |
| Refuse to finish such a move | With one rack up, a failing server could never hand over its clients. |
| **The target replaces the stale copy, or else the source stays as a spare** | Chosen. The log applies it, so it holds when a unit loses a copy in the middle of a move too. |

It costs a second move, which for an automatic cause waits out the cooldown. An acceptance turns spares into ordinary copies set aside, since the copy
that then counts may be the older. Entries before format 4 keep the old rule, so released logs replay unchanged.

Two pieces of advice were also wrong. `disk-lost` said that every unit had a current copy elsewhere, even if that copy was lost, lacked writes or was on a failed
disk; it now lists each unit with no current copy on another working server. And for seconds after a start, while servers compared 120,000 units, `status` offered `accept-loss`.
It now offers no loss while the awaited node reports and is in reach.
