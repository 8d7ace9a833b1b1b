# A late manifest replaced a good one

**Found by** an independent tester (a model), on real processes.

**How it showed.** A `create`'s last PUT was held up. Its base was deleted, a second run finished the backup without it, and a prune freed the base's data. Then the PUT landed, and the backup named freed data.

**Cause.** The design took two runs of one backup to store the same. They differ if the base, or its snapshot, goes in between.

**Fix.** A manifest is written only if there is none: `If-None-Match: *` on S3, and `RENAME_NOREPLACE` or a link in a folder.
That was the whole fix at first, but a server may ignore the header. So an incremental first stores its manifest twice as a proposal, under a name of its own. If the second write is refused, conditions work, and the proposal is removed.
Otherwise it stays as long as its backup, and sweeps guard what it names.

**What was rejected.** With its sum in the manifest's name, the last release would prune the backup as unfinished. Guarding the begun record's indexes for good would keep each backup's overwritten data for one more generation.

**Tests.** `TestALateManifestHarmsNothing`, with and without conditions. `TestAFolder` and `TestABucket` check the condition, the second on SeaweedFS. The fallbacks for NFS and FUSE were not run.

**Cost.** Three requests for each incremental. Without conditions, a late manifest can still turn a backup that was reported as full back into the whole incremental that it began as.
