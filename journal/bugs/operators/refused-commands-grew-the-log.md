# Refused commands stayed in every snapshot

Two independent testers (models) sent names of megabytes. Each was refused, and the log grew until no manager could be refilled.

## Cause

A command is judged only once it is committed, and 4,096 refusals are kept, each quoting its argument.

## Fix

The API turns away a text of over 2,048 bytes, and more items than a cluster has units. A kept refusal is cut at 1,024 characters.

## Test

`TestOversizedArgumentsNeverReachTheLog`.

## Cost

Arguments are read twice. Not measured.

## What failed, and what is left

Many edits of very long access lists still make a large snapshot, by reading.
