# A trim landed twice across a failover

The journal admitted that half a chunk could repeat. An independent tester (a model) showed on real processes that it was all that had landed.

## How it showed

On a unit whose loss was once accepted, a client trimmed 3 GiB, and the primary died part of the way through. Another client read zeros, wrote `B`, and had it acknowledged.
The gateway then sent the trim again, and `B` was gone.

## Cause

Such a unit orders a trim by half chunks, so that its chunks stay present. Only the last half carried the writer's number, so a repeat could not tell which halves had landed.

## Fix

A trim of whole chunks takes one number for each half (`wire.IO.Numbers`), and each half is stored with its own. A repeat passes over those that the writer table has.
An ordinary unit stores only the last number, as before. The gateway need not know which kind it is sending to.

## What was weighed

| option | why not |
| --- | --- |
| The unit refuses whole chunks, and the gateway sends the halves | Cut all at once, they flood the gateway. Cut lazily, a half that has no number yet can land on a later write from the same program's other connection. |
| One store op that empties a range and keeps it present | Each chunk needs a slot, which the journal's record would have to list. It changes the store's format for a rare case. |

## Test and cost

`TestATrimOfAnIncompleteUnitLandsOnceAcrossAFailover` read zeros in place of `B` five times of five before the fix. Its first draft throttled the secondary so hard that it was dropped, and tested nothing.
In 3 runs of 1,800 its set-up failed, as the whole trim landed. In the one that we traced, the primary had gone round the throttled link, and the relay delivered the rest after its death. That is a right outcome, so the story now cuts the relays first.

The wire's meaning changes. A writer has at most 16,384 numbers open on a unit, so its trims there now go 8 GiB at a time, on ordinary units too. The time that this costs was not measured.
