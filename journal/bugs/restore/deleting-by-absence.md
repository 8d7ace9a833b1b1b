# A server deleted whatever a delta left out

**Found by** a design review (a model), as the common cause of several testers' finds:
[a cut-off server](cut-off-server-erased-after-a-restore.md), [a given-up disk](../copies/given-up-disk-erased-on-return.md), [the right disk](right-disk-erased-after-a-restore.md),
[a rotten `boots`](../store/rotten-boots-erased-a-disk.md), [an empty start](../copies/empty-start-forgot-a-set-aside-copy.md), [`remove`](../copies/remove-gave-up-a-set-aside-copy.md) and
[a mended disk](../copies/mended-disk-refilled-from-its-replacement.md).

**Cause.** A server dropped every unit that its first delta, or any full one, did not list. That is right only if the log has always known of the disk.
Records name servers and not disks, and a restore writes them anew, so the log often had not.

**The rule.** A server deletes a copy only if the unit's signed record lists it in `Dropped`, or the volume is destroyed.

- Only a finished or cancelled move, a released spare or source, `discard-aside` and `give-up` add to that list. It keeps the last eight, and full deltas carry those records.
- The list is cleared when the unit becomes lost or lacking, or a loss is accepted. A permission rested on the copies that were left, and a server may hear of it months later.
- While the unit is in doubt, only an operator adds to it: a cancelled move's target may have more than a primary that was put back.
- Any other copy with data is a stray. A join sets the disk's strays aside in the same entry. A running server asks for that.
- A copy on another disk than the last one is a stray whatever the record says, if that disk missed an accepted loss, a restore or a `disk-lost`.
  So is one that the record would let it delete: that permission was about the other disk.
- Two later rules add to these: [each copy is checked against each record](../copies/healed-servers-copy-overwritten.md), and [the primary must agree](../copies/last-copy-deleted-while-its-successors-were-down.md).
- A disk with a volume that the log never had is refused.

**Tests.** Those of each find, and `TestCopyThatWasReplacedGoesOnlyWhileItsSuccessorsStand`, which also checks that replaced copies still go.
`TestNoLastCopyIsDeleted` swaps disks, restores and runs the loss commands at random, and looks for every acknowledged block on every disk after each step.
Two of its eight seeds failed in one run on the code before this rule.

**Cost.** Strays take room until they are discarded. A server that was replaced under an earlier release while it was away has no permission, so its copies are set aside when it returns.
Each record grows by a few bytes, and a drained server's full delta stays as long as it was. Speed was not measured. The log and the wire have new fields.

**What failed.**

- The first form of the random test passed 15 seeds on the old code. Its faults fell on any server, and too far apart: no unit was ever lost. It now aims at one unit's servers.
- Three scripted tests also passed on the old code at first. Two declared a disk lost so soon that nothing was set aside.
- A running stray first took its `Incomplete` flag from the newest record, which after a `use-aside` is of another history. Going back to such a copy read zeros where it had
  lost data. A test failed that way once. The copy now remembers the last record that held it (`TestStrayCopyOfAnIncompleteUnitServesNoZeros`).
- The first version let any disk use its server's permission, and let a cancelled move drop its target while the unit was in doubt. Rereading found both
  (`TestPermissionToDeleteIsNotForAnotherDisk`, and `TestCancelledMoveKeepsItsTargetWhileTheUnitIsInDoubt` in `placement`).
- The review proposed never to forget a copy that `disk-lost` set aside. With two servers, every such replaced disk would then leave its units on one copy until a discard.
  The record still forgets it where the unit has done without it, which no longer lets anybody delete it.
