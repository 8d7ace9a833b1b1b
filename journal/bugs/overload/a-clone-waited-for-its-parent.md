# A clone's own blocks waited for its parent

An independent tester (a model) killed a parent's servers. Behind 32 MiB of reads that needed them, reads of the clone's own blocks waited 11 to 15 s or failed, at a gateway and through `attach`.

## Cause

A piece kept its turn at the clone's unit while it waited for the parent's. Through `attach` it kept its room in the clone's flow too. A write to part of a block also kept its number, and so held up whole writes.

## Fix

A call to a parent that is away, and not merely slow, yields (`yield.go`). A client's piece gives its turn back, and a write stands aside, as it does for a bad block.
A forwarded piece ends at once with `AwaitsCopy`, which the last release's `attach` understands too. Its later tries keep nothing at the sender, so they get the gateway's whole turn. That keeps hints and the search for a route going.

## What failed

The first version yielded only in a review, and its tests still failed, for three reasons.

- The scheduler cut the 40 MiB into pieces of 16 KiB, and one window of them yielded in each tick. The clone's own read waited 6 s. Now the rest of such a read leaves in one piece.
- For the same reason, a new call now yields as it is made, if its parent is known to be away.
- No review sees a flow's queue, so calls beyond the first 256 never yielded.

## Tests

`TestAClonesOwnBlocksDoNotWaitForItsParent`, one and two clones deep, and `TestRequestsThatWaitForAParentHoldUpNoWriteAndEndWhenItReturns`. All fail without the fix, at a gateway and through `attach`.
`TestAParentThatIsHardToReachFailsNoRequest` passes before and after: slow disks, a paused primary, and a parent that only one gateway reaches directly.

## Cost

One more check of each piece in a review. An `attach` may change gateways while a parent fails over. On a shared volume, a write to part of a block first [voids its number](../copies/sector-writes-to-a-bad-block-stopped-the-unit.md) (`TestWritesThatWaitForAParentHoldUpNoOthersOnASharedClone`).
