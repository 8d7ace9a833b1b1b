# A second restore called a live volume deleted

An independent tester (a model) gave up both servers of a new volume in one restore, and took them back with a later backup. The restore said to delete the volume again,
and served none of it.

## Cause

The catalogs listed the IDs that the first restore had skipped as destroyed.

## Fix

The same as for [the volume that returned as zeros](destroyed-volume-returned-as-zeros.md).

## Test

`TestAVolumeThatARestoreSkippedIsNotDestroyed`.

## Cost

No more than that fix.
