# A restore with every disk left moved units waiting for `accept-loss`

**Found by** an independent tester (a model), on real processes, in 4 of 12 labs that ran a machine's disks in one process.

**How it showed.** Servers were stopped one after another during a drain. After a restore of the managers with every disk, `finish-restore` said "No server has a whole copy",
and reads gave `EIO` until `accept-loss`. The data was then right.

**Cause.** A unit's only current copy moved within its rack, and the target stopped between the move's end and its catalog's next save. A build that printed the waiting units' inventories showed:

| copy | head | its catalog |
| --- | --- | --- |
| The source | 37.4 | Epoch 38: a spare, with the floor 37.3 |
| The target | 37.4 | Epoch 37: a target |
| The partner, which had stopped | 9.1 | Epoch 9: current |

Each catalog spoke only of its own copy, so none of the newest epoch said "current". That also follows a rejoin or a failover that only the dropped copy has saved.

**It does not need a shared process.** We stopped a rack, drained a server into its neighbour, and ended that target, with a process for each disk.
dae66154 left 16 of 1,000 units waiting after a kill (1 lab of 1), and after a clean stop (1 of 3). The tester's own script passed 12 of 12 labs on our cores, on the build that had failed it, so we traced this one.

**Fix.** From level 9, the catalog of a copy that is not current names those that are. A restore takes the newest record's word for a named copy that is found with that record's floor.
The checks for servers that are gone or on old disks come first, and are unchanged. Among equal heads, a spare now comes after the copy that replaced it, which would otherwise be quarantined.

| option | why not, or why |
| --- | --- |
| Serve the highest head whenever no server is gone | Silence is not "none": the last current copy may have gone with a disk that was replaced since. |
| Infer the move's end from "spare" and "target" | It needs no new field, but a spare's record does not say which move made it one, and it covers only moves. |
| Save the catalog at a clean stop | That is done already. The target may never have heard, or may crash. |
| **Name the current copies** | It is the statement that the target's own catalog would have made, and it is checked against the same floor. |

**Tests.** `TestARestoreServesATargetThatStoppedBeforeItSavedTheEndOfItsMove` and `TestARestoreTakesAnotherCatalogsWordForACopyThatHasTheFloor` fail without it.
`TestARestoreServesNoSourceInPlaceOfATargetThatWroteAlone` has that target gone, or put back.

**Cost.** A catalog has one or two more names for each copy that is stale, set aside or being filled. A catalog that was last saved before `upgrade finish` has none, so its units still wait.
