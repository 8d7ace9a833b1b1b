# A realigned half-filled copy showed a snapshot's blocks

An independent tester (a model) found it on real processes, in [a fix](a-half-filled-copy-showed-a-deleted-snapshot.md) that had not been released.

**How it showed.** While an empty copy is filled, a client trims each MiB and writes part of it. The filling begins again beside a deletion, the primary is lost, and the copy accepted. The trimmed blocks read as in an old snapshot.

**Cause.** Realigning sent the chunks that the learner lacked before those that it had. It assumed that a chunk which the learner has hides all that it should.
One that [a trim and a write](a-half-filled-clone-showed-a-trim-for-a-later-write.md) leave does not, and layer 0 landed under it.

**Fix.** The order goes by what the primary has, and not by what the learner lacks. The random test never interrupted a filling, and now does.

**Test.** `TestARealignedCopyGetsNoChunkUnderOneThatDoesNotYetHideIt` fails without the fix. The tester's script passes.

**Cost.** None.
