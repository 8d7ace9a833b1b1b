# A restore undid a readmission to a shared volume

**Found by** an independent tester (a model), on real processes.

**How it showed.** A guest was outdated when the backup was taken, and readmitted afterwards. After the restore its writes hung.

**Cause.** The restore added the description's outdated clients to the backup's, and dropped none.

**Fix.** A description that has [all of them](restore-took-an-identity-for-one-client.md) replaces the backup's. One of an earlier release does not, and nor do those of two histories that both changed.
Reading showed a twin: a second restore forgot who had been readmitted since the first. The description now names those too. They count only while that volume stays shared, since their connections are not listed.

**Test.** `placement` `TestARestoreKeepsAReadmissionToASharedVolume` and `TestASecondRestoreKeepsAReadmissionForAsLongAsTheVolumeIsShared`. The tester's script passes.

**Cost.** Two fields in the catalog, and two in the snapshot.
