# A clone was rolled back onto a lost parent

**Found by** an independent tester (a model), by reading. It was then shown on real processes.

**How it showed.** An accepted loss had taken a clone's parent snapshot. `rollback` of the clone went ahead, and so destroyed a write to a block that the clone could no longer inherit.

**Cause.** `rollback` refuses a snapshot that is partly lost, but asked only the volume's own units.

**Fix.** It also asks those of each snapshot that the volume inherits from.

**Test.** `TestACloneIsNotRolledBackOntoALostParent`.

**Cost.** A clone's rollback needs its parents' servers to answer. It is refused even if the clone had overwritten all that is lost before its snapshot.
