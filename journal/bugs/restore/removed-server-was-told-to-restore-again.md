# A removed server was told to restore again

**Found by** an independent tester (a model), on real processes.

**How it showed.** Some time after a restore, a server was drained, removed and started again on its disk. It was refused, because the restore had not seen its disk. That was false.

**Cause.** After a restore, every used disk under an unknown name counted as left out, and a removal frees the name.

**Fix.** A disk is not left out if it remembers the last start of a removed server of its name, and that start came with the last restore or later. It joins as a new server, as in a cluster that was never restored.
The name alone would not do: a server that the restore gave up may have run on another disk since.

**Test.** `placement` `TestAServerThatWasRemovedAfterARestoreJoinsOnTheDiskThatItSaw` fails without the fix. The tester's script passes.

**Cost.** None that we know of. A server that was removed before the last restore is still refused, and needs an empty folder.
