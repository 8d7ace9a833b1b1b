# A former owner read old data from reverted copies

**Found by** the author of [informed clients](../../design/informed-clients.md) (a model), and listed as a wrong answer by a tester (a model).

**How it showed.** An owner's gateway was paused, the volume was released, and another client wrote. Both copies were reverted with their memory. The gateway woke, and gave the former owner the old block.

**Cause.** An owner's reads ask no manager, and the next owner waited only 20 ms for the gateways to hear.

**Fix.** Those reads need a lease, which the first claim after a release [waits out](../../design/informed-clients.md#a-release-waits-out-a-lease).

**Tests.** `TestAPairIsPutBackBehindAnOwnerThatHasMissedItsRelease`, `TestALeaseNeedsTheLeaderAndMostManagers`.
