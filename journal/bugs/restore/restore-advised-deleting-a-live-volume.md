# A restore advised deleting the live volume

An independent tester (a model) destroyed a volume while a server was stopped, and made another of its name. The restore said to delete that name again.

## Cause

The advice was worded before the restore renamed the destroyed volume.

## Fix

A destroyed volume whose name a live one has is renamed first. The list of volumes with waiting units no longer advises any deletion.

## Test

`TestARestoreNeverAdvisesDeletingALiveNamesake`.

## Cost

None.
