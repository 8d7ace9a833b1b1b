# `--volume ""` meant every volume

An independent tester (a model) ran `discard-aside` with an unset variable for the volume, and lost other volumes' set-aside copies.

## Cause

An empty value was taken for no flag.

## Fix

The commands that choose copies refuse it.

## Test

`TestTheVolumeFlagSparesANamesakeInTheTrash`.

## Cost

None.
