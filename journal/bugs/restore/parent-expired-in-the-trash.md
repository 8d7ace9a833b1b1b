# The trash destroyed a parent that a clone had got back

**Found by** an independent tester (a model), on real processes.

**How it showed.** `use-aside` joined a flattened clone to its parent, which was in the trash. When `trash-for` ran out the parent was destroyed, and what the clone inherits gave `EIO` for good.

**Cause.** `empty-trash` asked the guards, and expiry did not. Until parents in the trash could be joined again, no guarded volume could expire.

**Fix.** A volume does not expire while it has a clone. The question before `use-aside` names `volume undelete`.

**Test.** `TestACopyFromBeforeAFlatteningGetsItsParentBackFromTheTrash` now lets that time pass, and fails without the fix.

**Cost.** None.
