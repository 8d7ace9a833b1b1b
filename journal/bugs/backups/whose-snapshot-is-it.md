# A place deleted another's snapshots, and forgot its own

**Found by** an independent tester (a model), on real processes.

**How it showed.** Once a place was copied, each of the two deleted the other's base, and every backup was full. And after a first backup was given up, its snapshot stayed for good.

**Cause.** A place knew its snapshots by one word in their names, which was only in its records. A copy had the same word, and a place with no records had none.

**Fix.** Each backup draws its own word. The place stores an empty object for a snapshot before it is taken, and deletes that with the snapshot. A record's word still counts, so both releases drop each other's snapshots.

**What was rejected.** A word made from the place's address is the same for disks that take turns at one mount point. Starting a new word when the base's snapshot is gone leaks one whenever the latest backup is deleted, since the two look the same.

**Tests.** `TestACopiedPlaceAndItsOriginalKeepTheirOwnBases` and `TestTheSnapshotOfADeletedBackupGoesWithTheNext`. Four older tests took every object to belong to a backup, and now leave these out.

**Cost.** A few requests for each backup. One empty object outlasts a volume's last backup. One of two copies still makes one full backup, since neither knows that the other needs their common base.
