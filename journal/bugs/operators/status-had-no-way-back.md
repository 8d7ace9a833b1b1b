# `status` worded all copies that were set aside alike

This was left from [an earlier fix](../copies/changing-back-lost-writes.md), and a review of the journal (by a model) listed it.
An operator who had lost what `use-aside` printed could not tell which copies undo it, and a wrong guess serves older data.

## Cause

A unit's record did not say which of those copies had served last.

## Fix

From level 7, the primary's copy is set aside with the epoch of the acceptance. While that is the unit's last, `status` prints the command that returns to it, with its units.

Working it out from the order of the copies and their marks would have needed no level. But a disk that turns up later joins the same list, and wrong advice is worse than none.

## Test

`TestStatusNamesTheOneCopyThatUndoesAnAcceptance`.

## Cost

One field in the record. Copies that were set aside before `upgrade finish`, and those of volumes in the trash, get only the general note.
