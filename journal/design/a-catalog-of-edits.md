# A catalog of edits

A command succeeds only once two servers' catalogs have it. Each save wrote the whole catalog, and then rested four times as long. With 24,000 units on a server a creation took 235 ms, against 25 with none.
And every server saves for each destroyed volume and each death. With 4,096 remembered requests and 1,720 nodes, that is about half a MiB on each of 1,600 servers.

| option | why not, or why |
| --- | --- |
| No rest while a command waits | The save itself still grows with the units. |
| A file for each volume | A save spans volumes and must be of one epoch. |
| A small file of changes beside a large one | Either the small one grows, or the large one is rewritten for every few thousand units of a failover. |
| A log that is read up to its first bad record | Rot in the last record looks like a torn write. The catalog before it can list a copy whose data has since been deleted, and a restore would serve zeros. |
| Records in the store's journal | A damaged store would take the catalog with it. |
| **A log whose header counts its bytes, and is synced after them** | Two syncs, as before. Any bad checksum is rot, which loses the whole catalog, as before. |

Only the last was built. The file is written anew at each start, after any error, when the edits outweigh the rest, and at the first save after an hour. The last two come after the waiting commands have their answers.
A released catalog is read as it is, and replaced by the first save.

**The risk is a change that no edit notes.** The census already sees each event of each unit, so it keeps the list. A scratch build compared the edits so far with a whole catalog at each save, through the simulation's
stories of restores and copies: 12,492 were equal, none differed, and 2 raced with a change. `TestAPowerCutLeavesTheLastCatalogOrALaterOne` cuts the power at every step of 480 saves.

**The costs.** Rot under a running server used to be mended by its next save, and can now last an hour longer. The header is overwritten in place, so the disk must write a sector whole, as for the journal.
A death or a start still repeats the list of nodes. A new node, or a change of the marks after a gap, still rewrites the file. Each edit repeats the revocations and the spans of destroyed volumes.

What it gains is in [ten petabytes](ten-petabytes.md).
