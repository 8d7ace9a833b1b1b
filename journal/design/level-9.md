# Level 9, and work that had been written for level 8

## The problem

Two stretches of work were refused by CI, and came back as one change (e2fa41f6) on top of dae66154. They had been written while level 8 was still open, so they changed it freely.
But dae66154 had since been released. We read the whole difference in `cluster`, `wire`, `placement`, the store and the link, and looked for what a node of dae66154 would meet.

| change | what dae66154 would have done | now |
| --- | --- | --- |
| A count of the bodies that were read, for lent pages | Its level passed the check, so it would have got a frame that it does not know. | Both ends need level 9. |
| A new header for a deputy's entries, under the same version | Neither release could have read the other's logs. | The header is dae66154's again. |
| The log drops one of two copies for being late | Its managers refuse that entry, so their states would have parted. | Level 9 |
| Shards that are salvaged, or mended in part | It would have taken a partial row for a whole one. | Level 9 |
| Bays, and AEGIS | It has neither. | Level 9 |
| Shedding, its policy and store format 6 | It could not have opened a store again. | [Withdrawn](shedding-to-an-archive.md#withdrawn) |

No test had noticed, since CI rolled from ca46262b, whose level 7 was gated rightly. It now rolls a loaded lab from dae66154, and back.

## What was recorded

11,045 logs of dae66154 with 1,020 kinds of command, refusal and decision, now with those of archives, and a lab that was killed with writes in its journals.

## What went with level 7

Servers no longer hold each answer back for a round of counts, and about 25 checks went. We had hoped to delete those rounds altogether, but two things still need them: a server's requests to the log, and giving up a head after a revert.
Managers still take floors with a count, since a server of dae66154 that was cut off at `upgrade finish` sends them until it hears of level 8.

Three wrong answers needed level 7, and end with it: two releases that forgot saved guests, and a replay onto an old disk of three copies. The first one's expected failure is now a plain test at level 8.

## A surprise

The test of old backups failed with "read-only is true" for five releases. A restore now ends at level 8, where the release of a volume in use keeps the guests that the backup could not name.
So the test had passed only through the very hole that was listed as a known issue. It now releases a second time, as the manual says.

## A risk that remains

As [at level 8](level-8.md#a-risk-that-remains), an operator who skips `upgrade finish` has the log raised by the first new leader. Level 8 has no migration, so unlike then nobody loses a right. Only the way back to ca46262b ends.
