# A server that ran but could not join still counted as a copy

An independent tester (a model) saw it once, with the wrong managers in a server's settings.

## Cause

It answered pings, so it was never down, and its idle units were never degraded.

## Fix

A server that is not down and does not report is treated as one whose disk has hung: after `rebuild-after` it loses its units, under the same brakes.

## Test

`TestTheUnitsOfAServerThatCannotJoinAreRebuilt`, in the simulation.

## Cost

A working server that has no path to the leader for 5 minutes loses its units too.
