# `--volume` also took a namesake in the trash

An independent tester (a model) ran `discard-aside --volume v` for a new volume, and lost the set-aside copy of an earlier one of that name in the trash.

## Cause

The command chose among the risks by the volume's name alone.

## Fix

A risk says whether its volume is in the trash. `--volume` leaves those out, and the question names them as such.

## Test

`TestTheVolumeFlagSparesANamesakeInTheTrash`, on real processes.

## Cost

The field `in_trash` in a risk. To choose one trashed volume's copies, undelete it first.
