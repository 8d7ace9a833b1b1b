# `use-aside` carried out an old rollback on a disk that had turned up

An independent tester (a model) found it on real processes, by following the runbook.

**How it showed.** The disk with the latest writes is away. The operator accepts the stale copy, and rolls back to a snapshot. The disk turns up, and is set aside. `use-aside` then erased it back to the snapshot, and after a restore took a locked snapshot with it.

**Cause.** A rollback stays in the unit's record, so that a stale copy makes up for it. It is refused beside a copy that is set aside, but this one was not known then.

**Fix.** Accepting a set-aside copy that has missed the rollback takes it out of that unit's record. The log notes that, or a resize would put it back. A stale copy still makes up for it, since the operator knew of that one.

**Test.** `TestACopyThatTurnsUpAfterARollbackComesBackAsItWas` fails without the fix. The tester's script passes in both its forms.

**Cost.** It holds from level 7. The volume's other units stay rolled back. By the code, a later restore from a backup that lacks the note closes the volume as partly rolled back, and destroys nothing.

**At level 6** the loss remained, as another independent tester (a model) pointed out. The leader now refuses such an acceptance there, and names `upgrade finish` (`TestNoCopyIsBroughtBackIntoARollbackAtLevel6`).
