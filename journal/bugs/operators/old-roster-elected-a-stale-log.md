# An old roster elected a stale log

An independent tester (a model) grew the managers from three to five while one was down, and then emptied two. Those took the absent one's roster of three, and elected
it.

## Cause

A restarted manager asked the managers in its settings only if the roster had one member.

## Fix

It waits for all in its settings too. The roster remembers the last 64 that were removed, so that settings which still list those hold up nothing.

## Test

`TestAnOldRosterElectsNoStaleLog`, with empty, old and rotten disks.

## Cost

When all managers restart, one that is only in the settings holds them up: one that an earlier release removed, or that was never added. `status` names it. One field in
the log's snapshots.

## What failed, and what is left

If no running manager's settings list the added ones, nothing can know of them.
