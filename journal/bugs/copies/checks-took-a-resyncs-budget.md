# Checks of chunks took a resync's budget

**Found by** an independent tester (a model), on real processes.

**How it showed.** After a drain, a primary checked the moved unit before its old copy could go. Meanwhile 1,000 changed blocks of a unit on one copy took 29 to 41 s to resync at 20 MiB/s, where they take 3 s.

**Cause.** A check took 1 MiB of the budget for each chunk, turn by turn with the resync's chunks of 64 KiB. Only copies had ranks. The scrub did the same.

**Fix.** Both now give way as moves do. The fetching of missing blocks does not, since it restores copies. The tester's case now takes 4.3 s.

**Test.** `sim` `TestChecksOfChunksGiveWayToAResync` has the scrub compete. Its resync takes 226 s without the fix, and 49 s with it.

**Cost.** While a server sends a unit that is on one copy, its checks share a quarter of the time with its moves. So an old copy goes later, and so does the scrub of a chunk in which a read has failed.
