# A clone's returned disk could not read its parent after a flattening

**Found by** an independent tester (a model), on real processes.

**How it showed.** A clone's disk was replaced, the stale copy accepted, and the clone flattened. The disk turned up. After `use-aside`, every block that it inherited gave `EIO`, though the snapshot was whole, and no risk had said so.

**Cause.** A flattening is refused beside a copy that is set aside, but cannot know of a disk on a shelf. It then forgot the parent.

**Fix.** From level 7 the volume keeps its former parent, and the flattening's epoch. Accepting a copy whose head is older makes it a clone again.
If the snapshot has been deleted, or its volume is in the trash, the list of risks says what that copy will lack.

**Cost.** A copy that was filled, but not written in a later epoch, may be taken for an older one. The volume must then be flattened again, which copies nothing.

**Test.** `TestACopyFromBeforeAFlatteningGetsItsParentBack`, which fails without the fix.

The first form passed over a parent in the trash, and another tester showed that undeleting it then mended nothing (`TestACopyFromBeforeAFlatteningGetsItsParentBackFromTheTrash`).
