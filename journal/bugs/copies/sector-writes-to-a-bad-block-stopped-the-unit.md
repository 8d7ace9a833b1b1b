# Writes to part of a bad block stopped their unit's other writes

**Found by** an independent tester (a model), on real processes. Nothing was lost. It is fixed except on shared volumes.

**How it showed.** A block had rotted, and the other copy was away. A client wrote one sector of it twice. Its later writes to sound blocks then waited 15 s, and one got `EIO`. With a deadline of an hour they hung.

**Cause.** Such a write stayed numbered while it waited. The unit's other writes then queued behind the next write to the same bytes, at the barrier after a failure, or in a full flow. We found a fourth way: the end of the writer's window.

**Fix.** The server tells such a write to await the copy, as it tells a read. The write gives its number up, and a read of one byte waits in its place. Only writes that overlap it stay behind it. When the block can be read, it takes a new number.
`gateway/aside.go` has the safety argument.

**Tests.** `TestWritesToPartOfABadBlockHoldUpNoOthers` and `TestAWriteThatAwaitsACopyLeavesItsWritersWindow` fail without the fix. `TestWritesToPartOfABadBlockLandInOrderWhenTheCopyReturns` guards the order. The tester's four cases pass.

**Cost.** Each such write sets one barrier. Through `attach` that can hold the unit's writes for a gateway's turn, 2 s.

**What remains.** On a shared volume a write cannot take a new number: its first may have landed, and another client's write may come between the two. There it only leaves its flow.
`TestWritesToPartOfABadBlockHoldUpNoOthersOnASharedVolume` is expected to fail.
