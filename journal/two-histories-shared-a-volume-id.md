# A restore took two histories' volumes for one

**Found by** an independent tester (a model), on real processes.

**How it showed.** A volume was made and written while two servers were off. The managers were put back, met those two first, and gave the same ID to a new volume.
After a restore from a backup, the new volume served the first one's data. If it had been destroyed meanwhile, both copies of the first were deleted.

**Cause.** A gap skipped epochs and generations, but not volume IDs. Only the exposed log itself knew which of its volumes came after the fork.

**Fix.** A gap also skips 4,096 to 69,631 volume IDs (`placement/gap.go`). The two volumes then have nothing in common, and a restore keeps both, from any log.
The tester also suspected two restores of one backup that each give up the servers of the other. A test showed that they too gave out one ID, so a restore now skips up to 65,535 more, at random.

**Test.** `placement` `TestTwoHistoriesGiveTheirVolumesDifferentIDs` and `TestTwoRestoresGiveTheirVolumesDifferentIDs`. The second case was not run on real processes.

**Cost.** IDs, as in `recovered-ID`, are larger. They stop skipping once half are used, after about 58,000 restarts of most managers.

**What remains.** IDs have 32 bits, so the gap makes a clash unlikely and not impossible. The lost end must have made over 4,096 volumes, or have had a gap of its own. In that case the chance is about
1 in 65,536 for each volume made since the fork. `TestTwoHistoriesWithAGapEachNeverShareAVolumeID` picks such gaps, and is expected to fail. An ID that an earlier release has already given out twice is not mended.
Two such restores can still give out the same epochs. What a third makes of a unit that was written after both was not tried.
