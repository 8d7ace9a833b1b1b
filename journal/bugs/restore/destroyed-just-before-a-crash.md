# A volume that was destroyed just before a crash returned as zeros

The manual admitted it, and nobody had shown it. The simulation now does, by killing every node 50 ms after a deletion.

## Cause

A server dropped the data at once, and saved its catalog up to 0.3 s later. The restore found copies that were listed and empty.

## Fix

The data is dropped only after a catalog that lists the volume as destroyed is on disk. If the disk cannot take that file, the old one is removed first, so that a
deletion still frees a full disk.

## Test

`TestAVolumeDestroyedJustBeforeACrashDoesNotReturnAsZeros`. No test covers the removal on a full disk.

## Cost

Room is freed one save of the catalog later. Not measured.

## What failed, and what is left

Other changes of the last moments, such as an access list, can still be lost. Making commands wait for two racks' catalogs was not tried.
