# A paused primary put off errors

**Found by** `TestSeedsWithThreeCopies/9`, which failed now and then. An independent tester (a model) traced it, and showed it on real processes.

## How it showed

With no manager and a frozen secondary, a write has no route, and should get `EIO` after 15 s. While the primary was paused for 3 s in every 4, it came after 42.3 s.

## Cause

A primary's refusal says for how long its slowest copy has finished nothing. The gateway worked out when that standstill began, and took a later start for proof that an earlier one had ended in work.
But the primary counts ticks, which a pause stops, and a refusal can be late. Either moves the start with no work done.

## Fix

From level 7 the refusal also names the primary, and counts the standstills that it has seen end in finished work (`wire.Standstill`). Only a rise of that count, or [a new primary's word of work](new-primary-failed-waiting-writes.md), puts a deadline off.
A gateway passes both on, unless the `attach` is of the last release, which takes only the short header.

The tester's script now gives 15.0 s, and 16.2 s with one pause of 11 s.

**Test:** the row "a primary that keeps being paused" of `TestWhenAPieceFails`.

## Cost

Eight bytes in a refusal, and two loops over a unit's followers at each tick of a waiting unit. Not timed. Until `upgrade finish`, and in an old `attach`, errors can still be late.

## What failed

- A story in the simulation passed without the fix, and was dropped. A pause there stops only a node's network, so its ticks go on.
- On paper: count only a standstill that has become shorter, which needs no level. But a gateway adds its own wait to what it passes on, so for an `attach` the figure would also fall with no work done.
