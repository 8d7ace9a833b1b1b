# Writes to part of a bad block stopped their unit's other writes

**Found by** an independent tester (a model), on real processes. Nothing was lost.

**How it showed.** A block had rotted, and the other copy was away. A client wrote one sector of it twice. Its later writes to sound blocks then waited 15 s, and one got `EIO`. With a deadline of an hour they hung.

**Cause.** Such a write stayed numbered while it waited. The unit's other writes then queued behind the next write to the same bytes, at the barrier after a failure, or in a full flow. We found a fourth way: the end of the writer's window.

**Fix.** The server tells such a write to await the copy, as it tells a read. The write gives its number up, and a read of one byte waits in its place. Only writes that overlap it stay behind it. When the block can be read, it takes a new number.
`gateway/aside.go` has the safety argument.

**Tests.** `TestWritesToPartOfABadBlockHoldUpNoOthers` and `TestAWriteThatAwaitsACopyLeavesItsWritersWindow` fail without the fix. `TestWritesToPartOfABadBlockLandInOrderWhenTheCopyReturns` guards the order. The tester's four cases pass.

**Cost.** Each such write sets one barrier. Through `attach` that can hold the unit's writes for a gateway's turn, 2 s.

**Shared volumes.** There a write cannot simply take a new number: its first may have landed, and another client's write may come between the two.
So the gateway first sends an empty write with the same number and another mark. A unit lets only one of the two land. If the empty one does, the write stands aside as on any volume. If not, it had landed, and keeps its number.
That needs nothing new of a server, so it needs no level. It costs one more sync for each such write.

A primary's word that the write has not landed would not have done, since another attempt may be on its way. Nor would keeping the number and letting others pass: the window ends after 16,384.

`TestWritesToPartOfABadBlockHoldUpNoOthersOnASharedVolume` failed before, and the stories of order now run on shared volumes too. `TestAWriteThatLandedOnASharedVolumeDoesNotLandAgainAfterAwaitingACopy` is the guard.
In its case, where a write lands unanswered and its block then rots, that write can still hold others up.
