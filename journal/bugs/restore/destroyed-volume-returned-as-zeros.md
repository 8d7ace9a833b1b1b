# A second restore served a destroyed volume as zeros

An independent tester (a model) destroyed a volume while one of its servers was down, gave that server up in a restore, and took it back in a second. The volume was
served again: data in that server's units, and zeros in the rest.

## Cause

The log did not record which volumes it had destroyed. It took every ID that was absent for destroyed, the million that a restore skips among them, and so a later restore
had to distrust the whole set for a disk that was left out. A unit with no copy was then taken for one that was never written.

## Fix

The log keeps the destroyed IDs, and skipped ones are not among them. A restore takes the set from the newest catalog. In a state or catalog of an earlier release that
was restored, only the IDs after the last skip are trusted.

A unit reads as zeros only if a catalog lists an unwritten copy of it. With no copy at all it waits.

## Test

`TestADestroyedVolumeDoesNotReturnWithADiskThatWasGivenUp`, `TestAnEarlierReleasesSkippedIDsAreNotTakenForDestroyed`, `TestARestoreServesAsZerosNoUnitThatNoDiskLists`.

## Cost

One field in the log, and the catalog's version 3. A unit that was made just before a crash, or an unwritten one on disks with no catalog, now needs `accept-loss`, and
gives `EIO` until written.
