# A hedge read the disk ahead of a replay

**Found by** a reviewer (a model), who ran `TestSeedsWithHedges` with 25 times its usual seeds. It failed at seed 9035.

**How it showed.** A secondary of a unit with three copies restarted on an old disk, and its primary replayed the missing writes to it. The primary restarted too, found the heads equal, and so the secondary was trusted. A hedged read there then returned data from before an acknowledged write.

**Cause.** A secondary answers a hedge if every change to the range is agreed, and "agreed" was taken to mean "on this disk". That holds for a change that the secondary acknowledged. A replay to a reverted copy brings changes that were agreed long before. They move the head as they are queued, and the store shows them only once they are done.

**Two copies have it too,** but only if the secondary is reverted with its memory. One of two copies gets a replay only while it is trusted, which a restarted copy is not. The gateway's receipt did not help, since it too was compared with the head.

**Fix.** A secondary refuses a hedge while its disk is behind the last change that it knows to be agreed (`hasAgreedOnDisk`). That is one comparison, and never true of a copy that was not reverted.

**Elsewhere.** A new primary serves only once all that it had queued is durable (`primary.ready`). A vouch names the last queued change, which can only make a gateway refuse a read.

**Tests.** `TestAHedgeWaitsUntilAReplayedWriteIsOnTheDisk` and `TestAHedgeWaitsUntilAForgottenWriteIsOnTheDiskAgain` both read old data without the fix.
