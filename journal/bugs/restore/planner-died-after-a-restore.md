# The planner died unseen after a restore

An independent tester (a model) restored a backup that was taken under a `server` verdict. The leader then fenced and rebuilt nothing, looked healthy, and logged nothing.

## Cause

The restore dropped the verdicts but kept the flags `Blamed` and `Held`, and the planner followed a nil pointer to the missing verdict. The leader's loop had a deferred
wait for helpers that end only with the term, so the panic stopped there.

## Fix

`followBlame` sets both flags from the verdicts. The restore calls it, and so does the first entry of format 5, for clusters that were already restored. The wait is no
longer deferred, so a panic ends the process.

## Test

`TestARestoreLeavesNoFlagOfADroppedVerdict`, `TestTheFlagsThatAnEarlierRestoreLeftAreMended` and `TestALeaderThatPanicsEndsItsProcess`.

## Cost

A bug in the planner now ends each manager that leads, in turn.

## What failed, and what is left

Deriving the flags when a snapshot is read was not taken: the allocator reads them, so old entries would replay differently. The first test of the panic took the planner
away, and passed without the fix, presumably because a helper met the nil first.
