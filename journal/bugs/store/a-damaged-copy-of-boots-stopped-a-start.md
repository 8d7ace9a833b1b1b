# A damaged `boots.copy` stopped a start on a full disk

**Found by** a developer (a model), by reading. It was not tried on real processes.

**How it showed.** In a test, a full disk with no spares and a damaged `boots.copy` could not record a start.

**Cause.** A file is [overwritten in place](the-first-start-of-an-upgrade-needed-new-files.md) only while the other is sound, and `boots` always came first.

**Fix.** If that order finds no room, the other is tried. A crash between the two leaves `boots` without a start of which nobody has heard.

**Test.** `TestAStartIsRecordedOnAFullDiskThoughOneRecordIsDamaged` fails without the fix.

**Cost.** A second try, on a full disk only. If one file is missing and there are no spares, the start still waits for room: the only other way is to overwrite the last record.
