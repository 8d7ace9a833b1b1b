# Locks guessed what a copy holds

**Found by** five independent testers (models), on real processes.

**How it showed.**

- `disk-lost` gave up a running server whose set-aside copy was the last with a locked snapshot, and spoke of "0 units".
- `discard-aside` passed a lock while the current copies were dead.
- `use-aside` passed a lock if its copy had any later snapshot.
- Otherwise it refused, also as the way back from a comparison. All writes since `accept-loss` were then out of reach until the lock ended.
- A lock refused to discard an empty disk's "copy", so the unit stayed on one. A server that was dead for good could never be removed.

**Cause.** The log does not know which snapshots a copy has. Each guard inferred that in its own way, from the epoch of the last accepted loss or from the copy's newest snapshot.

**Fix.** A server lists each copy's snapshots when the leader asks what it holds. An earlier release sends no list, and then may have any up to its newest.
One check in the leader serves `discard-aside` and `disk-lost`: a copy may go if it lacks the snapshot, or another server serves all of it. Silence shows neither.
From level 7 the log also refuses a discard if a snapshot was locked or cloned after that check.

Two of the suggested fixes conflicted: one made the guard of `use-aside` exact, and the other dropped it. Exact, one locked hourly snapshot would bar the runbook's way back.
`use-aside` destroys nothing, so level 7 drops the guard, and the question names the snapshots that would give errors.
That can leave two copies with the snapshot set aside, and a small cluster with no room for a second current one. So the second may be discarded if the first says that it has the snapshot.

A dead server can never say that it lacks a snapshot. Letting `disk-lost` excuse the discard would let two commands destroy a locked snapshot on a server that is only stopped.
So from level 7 such a server can be removed instead, which deletes nothing.

**Test.** Those of `sim/snapshots/guards_test.go`. Three older tests required the refusal of `use-aside`. They now require the warning, the refusal to discard, and the snapshot's return.

**Cost.** Up to 3 s more for a command whose server is silent, if a snapshot is locked or cloned.

**What failed.** My first check asked each unit's primary whether the snapshot was whole. For an only copy that is the very disk which is given up. `TestALockGuardsTheVolumeThroughChangesOfLeader` caught it.
