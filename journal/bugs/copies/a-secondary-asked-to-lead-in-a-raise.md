# A secondary asked to lead during a raise, and its unit stopped

**Found by** the check from outside, once, in a run of CI: `three-random-disks` waited a minute in vain for every copy to be current.

## How it showed

A volume was being raised to three copies when a unit's primary and two managers were killed. After their return the unit's writes failed for good, and `status` said that the wait would end by itself. Nothing was lost.

## Cause

The secondary had a write that the primary's disk lacked, which is common since [the heir stores first](../../design/never-fork.md). A unit with a copy on its way to being added levels its copies as one of three does. So the secondary asked to lead, in order to replay its tail.
The log grants that only to units that already have three copies. It refused, and a secondary that asks to lead asks for nothing else.

It takes a race. A request to drop the primary that was already on its way ends the wait, and so does the sweep of an idle tail. The replica's own tests missed it, since their stand-in for the log granted every request to lead.

## Fix

A secondary levels copies only in a unit that has three (`comparison.compare`). Otherwise it has the primary dropped, as one of two does. The stand-in now refuses what the log refuses.

**Test:** the last case of the transcript `copies-differ`.

## What failed

- The scenario's own seed passed eight times of eight. A copy of it that only raised and killed stopped a unit in 2 of 144 tries. That was not run again with the fix.
- The loads had gone on reading, since the secondary answered their hedged reads. That hid the outage, and suggested a move that could not end, or a call that a link had lost.
- Five forms of a story all won the race. One did log the refused request, which confirmed the cause.

## Cost

In this case the restarted primary is refilled, and not replayed to.
