# Deleting a snapshot beside one full disk dropped the sound copies

**Found by** an independent tester (a model), on real processes: 6 runs of 8, and 1 of 6 with c42e6f0d.

**How it showed.** Another program kept one server's disk full, and the operator deleted a snapshot. The log dropped that server's roomy partners, its store hung, and reads gave `EIO`.

**Cause.** Three things.
A merge asked nobody for room, so every unit sent up to 512 KiB at once, and the follower paid from its ballast.
For a change that it refused, it asked to write alone, which is meant to take a client's write back and give it `ENOSPC`.
And it asked that although its store was waiting for room, since it looked only at that unit's ops.

**Fix.**

- A full server says how much it could still take, ballast included. A primary that has not just heard asks before it reads a chunk that needs copying, and passes over it unless every copy has room for twice its bytes. Chunks that copy nothing go on.
- Where a disk is full, a primary's units copy one chunk at a time.
- A follower never asks to write alone for a merge's change, nor while any op of its store waits for room. If a merge still finds none, the full copy is the one that is dropped.

**What was rejected.** Going by `Spent`, as the tester suggested: a store refuses 512 KiB well before that, and on a file system that copies on write `Spent` comes with `Full`, where merges must go on.
Our first attempt had one flag, for less than 1 MiB of room. `TestAFullDiskRefusesASnapshotAndADeletionFreesIt` then failed, since a small store's ballast never has that much, though its merges fit.
The flags have no free bit in the reply to a confirmation, so the question is a write of nothing, whose reply has five.

**Tests.** `TestADeletionBesideADiskThatIsKeptFullCostsNoCopy` and `TestAMergeThatFindsNoRoomCostsNotTheRoomyCopy`. Both passed without the fix at first.
One counted the degraded units only at the end, and now counts decisions. In the other the store had not yet noticed that its disk was full.
That one then passed with a fix that was not whole. Its decisions showed that the full copy still took over, now calling the primary stalled, which only waited for that very copy. A copy that waits for room no longer does so.

**Cost.** At most one more round trip for each chunk that is copied. With no free byte and a ballast under about 1.5 MiB, the largest such chunks wait for room, and `status` says so.
Many primaries together can still ask more of one follower than it has, and an earlier release's follower does not say that it lacks room. That costs a copy until its resync.

## Room that was free a moment ago

The first test then failed in CI, and in 15 of 298 runs: the full server accepted a merge, waited for room, and was dropped as slow.
We guessed that the other program took the ballast between its cut and the write. A trace of every cut did not bear that out: a write's cuts all fell in one instant.
Instead further merges were accepted with 256 KiB of ballast or less. The store must have counted what the last merge had just freed, which the other program took within 5 ms. Twice, two merges were under way at once.

**Fix.** No figure can be fresh enough, so each full copy now takes the room first. It allocates the holes that the merge will write, cuts its ballast for that down to 512 KiB, and otherwise refuses. Only then are the ops ordered.
The figures are still asked first, so that one copy seldom takes room for a merge that another refuses. A follower is asked [from level 7](replies-had-new-bits-before-their-level.md).

**Tests.** The first test is strict again. It dropped the copy in 5 runs of 90 before, and in none of 200 after. The tester's script dropped none.
`TestAClaimedWriteEndsThoughAnotherProgramThenFillsTheDisk` and `TestAClaimIsRefusedIfAnotherProgramTakesTheBallastThatIsCut` check the store's part.

**Cost.** On a full disk, one more round trip for each chunk that is copied, while clients of that MiB wait. A disk that fills between the question and the write still costs its copy, and an allocation holds nothing on a file system that always copies on write.
