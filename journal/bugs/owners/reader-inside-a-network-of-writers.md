# A reader inside a network of writers could write

**Found by** an independent tester (a model), on real processes.

**How it showed.** `--add-reader 127.0.0.5/32` succeeded with the writers `127.0.0.0/24`. That viewer wrote, and became the owner.

**Cause.** Any entry among the writers won.

**Fix.** The entry that fits more closely wins: a name, or else the narrowest network.

**Test.** `cluster` `TestTheEntryThatFitsACallerBestDecides`.

**Cost.** Lists that overlap in this way change their meaning at the upgrade: such a reader can no longer write.
