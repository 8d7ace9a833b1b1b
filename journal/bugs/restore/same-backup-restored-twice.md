# Restoring the same backup again dropped the disk that had come back

An independent tester (a model) did as a refused server advised, and restored again with it running, from the same file. Its copy, the only one with the newest writes,
was deleted.

## Cause

A disk counted as left out only by the backup's own record of the last restore.

## Fix

The catalogs' record counts too, and each copy is judged by the last epoch that it heard of. The second restore also starts above the volume IDs and generations that the
catalogs know, which the first may have given out with no write to show it. An independent tester (a model) suspected the generations, by reading.

## Test

`TestRestoringTheSameBackupAgainSetsAReturnedCopyAside`, `TestRestoringABackupTwiceGivesNoIDOutTwice`, `TestRestoringABackupTwiceIssuesNoGenerationTwice`.

## Cost

None.
