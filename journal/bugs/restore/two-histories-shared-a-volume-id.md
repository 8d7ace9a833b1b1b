# A restore took two histories' volumes for one

**Found by** an independent tester (a model), on real processes.

**How it showed.** A volume was made and written while two servers were off. The managers were put back, met those two first, and gave the same ID to a new volume.
After a restore from a backup, the new volume served the first one's data. If it had been destroyed meanwhile, both copies of the first were deleted.

**Cause.** A gap skipped epochs and generations, but not volume IDs. Only the exposed log itself knew which of its volumes came after the fork.

**Fix.** A gap also skips 4,096 to 69,631 volume IDs (`placement/gap.go`). The two volumes then have nothing in common, and a restore keeps both, from any log.
The tester also suspected two restores of one backup that each give up the servers of the other. A test showed that they too gave out one ID, so a restore now skips up to 65,535 more, at random.

**Test.** `placement` `TestTwoHistoriesGiveTheirVolumesDifferentIDs` and `TestTwoRestoresGiveTheirVolumesDifferentIDs`. The second case was not run on real processes.

**Cost.** IDs, as in `recovered-ID`, are larger. They stop skipping once half are used, after about 58,000 restarts of most managers.

**The gap was not enough.** IDs have 32 bits. If the lost end had a gap of its own, two volumes still had about 1 chance in 65,536 of one ID, and two histories cannot agree on who takes which.
So each volume now also has the 64-bit series of its ID, which changes at every gap and restore, and the log remembers in which series it has destroyed IDs (`placement/restore_series.go`).
A restore keeps a volume whose ID was destroyed in another series. If two volumes with one ID both exist, it refuses, and names them and the way out.

Setting one volume's copies aside was thought through and dropped: they could not be read if the two volumes' sizes differed. Renumbering would need a change to the store.

The tests are `TestARestoreNeverTakesTwoVolumesWithOneIDForOne`, which also takes the way out, `TestADestroyedVolumeTakesNoOtherWithItsIDAlong` and
`TestWhatIsLeftOfADestroyedVolumeIsNoCopyOfAnotherWithItsID`. None of this was run on real processes, where the clash cannot be arranged.
It costs 8 bytes in each description, and one span in each catalog for each run of IDs that were destroyed in one series. After a clash the operator needs two restores.

**A volume that had once clashed came back**, as one that waits, if it was destroyed and an older backup was restored. A series had one span, from its first destroyed ID to its last, which could not say that a given volume was gone.
The spans are now exact, and a volume is spared only if its own series has not destroyed it. That costs up to one span for each volume that is left, so a delta carries only those that have changed.
The tests are `TestAVolumeWhoseIDOnceClashedStaysDestroyed`, and `TestAVolumeIsSparedThoughItsNeighboursWereDestroyed` against sparing too little.

**An earlier release's descriptions have no series.** Two of its volumes with one ID are told apart by their names, or by their layouts, which never change, and the restore then refuses as above.
With one name and one layout, the descriptions are those of a single volume, whose unit has moved while its first servers' disks were put back. At first we held that this must be restored as one, and left the bug open.

Both are now refused: a unit of such a volume must not have two whole sets of servers (`placement/restore_namesakes.go`). `--gone` is the way on in either case.
If only part of a side is found, or both have one epoch, the unit waits instead. That takes a catalog of an early release, or copies on two branches, and a server that is gone or a current copy too many.
The first form counted stale copies too, and so stopped units of the labs that two real releases had stored.
The tests are `TestNamesakesThatAnEarlierReleaseGaveOneIDAreToldApart`, `TestOneDiskOfEachNamesakeIsNoPair` and `TestNamesakesWithTheSameEpochsAreNotMixed`. None runs an old program.
The cost is that refusal or wait for a single volume that looks the same. Volumes with a series pay nothing.
