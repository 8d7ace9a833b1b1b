# A resync destroyed readable blocks that it could not prove to be up to date

**Found by** two independent testers (models), on real processes. It is the rest of [an earlier fault](resync-overwrote-blocks-with-bad-checksums.md).

**How it showed.** A sector of checksums had rotted on the copy that stayed current. The resync marked the stale copy's 128 sound blocks as missing, if the primary had restarted since it wrote to that chunk,
or if the stale copy was a former primary with a write of its own there. A power cut with a write in flight is the same, and so is a primary that fails every read.

**Cause.** Two things. What the primary could not read was overwritten on the stale copy, whatever that had. And the proof that would have let the primary take it was in one process's memory.

**Fix.** One rule ends the destruction: before a copy takes a chunk that makes stored blocks unreadable, it writes what it can read of them to files (`server/kept.go`). If it cannot, it refuses the chunk.
Nothing serves those files, since they may be old. `status` names the server, and the runbook says how to put one back.

So that an operator is rarely needed, the proofs now live in the store, and a replay of the journal rebuilds them:

- Every unit lists its writes back to the last that both copies had (`store/recent.go`). Each write says how far back that is.
- A lone primary's store logs the blocks written since, and takes that list over (`store/changes.go`). It goes on after a rebuild, for as long as the replaced copy is kept as a source.

A block is proven if neither copy has written it since a version of its chunk that both had. At first a head did instead, and [that served wrong data](lost-write-was-proven-on-a-learner.md).

**Tests.** In `sim`: `TestAResyncKeepsBlocksWithBadChecksumsThoughThePrimaryHasRestarted`, which was expected to fail, and those in `kept_test.go`. In `store`: `changes_test.go`.

**Cost.** Four bytes in each write between servers, a list entry for each write in flight, and more in the index file. Speed was not measured. The store's and the wire's formats change.
A resync after a restart now sends changed blocks, and not whole chunks. A full server keeps at most 16 files, and its resync then waits for room.

**What is still left to an operator.** Blocks that were written since, whose only new copy is bad. And blocks of a chunk beyond the log's 262,144, or of a unit that was on one copy before the upgrade.
A primary that restarts while it keeps a log for a source goes on with that log, which proves less of the next copy to go stale.

**A wrong guess.** The log first began at the unit's floor, as a head that both copies had. But the request to write alone raises the floor to the primary's own head, which includes the writes in flight.
