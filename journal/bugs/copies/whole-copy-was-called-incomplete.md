# A whole copy was marked incomplete for a loss that another history had accepted

**Found by** an independent tester (a model), on real processes.

**How it showed.** One of two opposite restores had both copies of a unit, and the other accepted an empty one. After a third, the whole copy gave `EIO` for its unwritten blocks.

**Cause.** A restore takes the latest acceptance that any copy has heard of for the whole unit's.

**Fix.** The unit is whole if every copy that it is put on has a record from after that acceptance which knows nothing of it, and no write after that record.

**Test.** `placement` `TestACopyStaysWholeThoughTheOtherSideAcceptedAnEmptyOne`.

**Cost.** One more pass over the units in a restore. Not measured.
