# An empty clone filled servers when it was trimmed or moved

**Found by** two independent testers (models).

**How it showed.** A trim of an empty 256 GiB clone with a snapshot made servers of 512 MiB count 1 GiB as used. Draining a server with a flattened, nearly empty 2 TiB clone left the target's 1 GiB disk 84% full. Other volumes got `ENOSPC`.

**Cause.** Each zeroed MiB was an entry of its own, and above a snapshot counted as 4 KiB. A move gave each a slot, with 1 KiB of checksums that nothing counted.
A twin, found by reading: while a partner was away, each also went into the log of changes.

**Fix.** Adjacent zeroed chunks of one version are [one entry](../../design/room-for-the-index.md), which counts as 64 bytes. Format 5 saves them so, and has a `SetChunk` that takes no slot.
That is a flag in the record, so journals of format 4 replay as before. A copied chunk with no data needs room too. The log of changes lists no chunk for being zeroed.

**Tests.** `TestAnEmptyCloneTakesNextToNoRoom` and `TestATrimOfACloneFillsNoLogOfChanges` fail on c42e6f0d. The format has `TestRunsAreCutJoinedAndSavedInEitherFormat`, `TestCrashesAcrossAChangeOfFormat`,
`TestFormat4OutlastsAPowerLossAtEachStepOfItsUpgrade` and `TestAStoreKeepsToFormat4UntilItIsAllowedMore`. In the testers' scripts the servers now count under 1 MiB, and the target's disk is 9% full.

**Cost.** A new format, behind level 7. Until `upgrade finish`, a move still takes a slot for each zeroed MiB, and stops when its target is full. Slots that were taken so stay taken until the range is trimmed or moved again.
