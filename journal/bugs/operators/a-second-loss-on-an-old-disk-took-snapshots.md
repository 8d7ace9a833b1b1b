# A second accepted loss, on a disk that was put back, took whole snapshots

This is what [the earlier fix](second-loss-took-whole-snapshots.md) left. Its developer (a model) found it by reading.

**How it showed.** A unit has once accepted a half-filled copy. Later its only disk is put back, and accepted. The snapshots from between the two gave `EIO`, though the copy had all of them.

**Cause.** The log knows when a copy last lost chunks only if it can vouch for the copy's history.

**Fix.** The copy says so itself. One that is empty or half filled has no terms, so its first term began after every snapshot that it may lack chunks of. That travels with the data, and needs no new mark.
The head's epoch is such a bound too, but each failover moves it past more snapshots.

**Test.** `TestASecondLossKeepsTheSnapshotsOnADiskThatWasPutBack` fails without the fix. It was not tried on real processes.

**Cost.** It holds from level 7.

The same bound later mended [the size of a recovered snapshot](../restore/recovered-snapshot-was-too-large.md).
