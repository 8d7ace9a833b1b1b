# A merge hid a block from a closed log

**Found by** an independent tester (a model), by reading, and shown on real processes.

## How it showed

A volume had a snapshot. A write went to the primary and a deputy. The deputy stopped, the block rotted on the primary, and the absent copy returned and listed it as missing.
The snapshot was then deleted, as a schedule does unasked. When the former deputy returned, the block gave `EIO` for good, and the log that had it was deleted. No disk was lost.

## Cause

A closed log misses later merges, just as a stale copy does. A stale copy has two guards against that, and the log had neither.

- A repair asks a stale copy in every layer. It asked a log only in the layer that has the block now. So the log's last vetting found nothing, and let it go.
- A merge waits while a block is missing that a former copy may have, since a version proves nothing afterwards. Closed logs did not count as former copies.

## Fix

A log answers which other layers it has the block's place in, and the repair uses the same `askOtherLayers` as for a copy. What fits the checksum is taken, and the rest goes into a kept file before the log does.
That alone still lost a block whose checksum had rotted. So a closed log now also counts as a former copy, and a merge waits for it while a block is missing, unless its keeper has been given up.

**Tests:** `TestAClosedLogRepairsABlockThatAMergeHasMoved` and `TestASnapshotsDeletionLosesNoMissingBlockThatAClosedLogHas`. The first fails without the first half, whether the merge copies or relinks, and `TestASnapshotsDeletionLosesNoLoggedBlockWhoseChecksumHasRotted` without the second half.

## What failed

The first story passed without the fix: its unit had been rebuilt before the block rotted. Declaring the absent copy lost did not do either, since a merge goes on waiting for a copy that is only declared lost.
Giving every other layer an unknown version would have saved a read, but would have put the sound blocks of older snapshots into kept files.

## Cost

Only a repair that asks a log pays: one more walk through the log's index in memory, and one entry read for each other layer that has the block's place. It was not timed.
A deletion can now wait for a former deputy that is away, but only in a unit that lacks blocks.
