# A narrower reader cut off an owner from before the upgrade

**Found by** an independent tester (a model), by reading. It was shown by a unit test, and not on real processes.

**How it showed.** The writers were a network. Adding the owner's name or subnet to the readers took its right to write, and needed no `--force`.

**Cause.** The log has no certificate or address for an owner from before its format 5. The rule for those looked only at the writers' list.

**Fix.** It also counts a new reader's entry that may fit the owner.

**Test.** `placement` `TestANarrowerReaderMayCutOffAnOwnerFromBeforeTheUpgrade`, which fails without the fix.

**Cost.** Until such an owner connects again, a new network of readers that overlaps the writers' needs `--force`.
