# `verify` passed when a disk went away, and failed beside a prune

**Found by** an independent tester (a model), on real processes. An [earlier fix](verify-reported-a-pruned-backup.md) brought in the first, which was never released.

**How it showed.** A volume's folder was a link to a disk that went away. `verify` called its rotten backup "deleted meanwhile", and exited 0. And between a prune's two DELETEs it reported a missing begun record.

**Cause.** "Neither record is found" stood for "deleted", which is wrong in both directions.

**Fix.** Only a [deletion's mark](prune-took-absent-records-for-deleted.md), with the begun record gone, excuses a backup. A second sweep goes by the same rule.
A link that leads nowhere also fails a folder's listing. It used to hide that volume from a `verify` of the whole place.

**Tests.** `TestAVerificationFailsIfThePlaceGoesAway`, `TestADeletionBetweenItsTwoRecordsIsNoDamage` and `TestALinkToADiskThatIsAwayIsNoEmptyFolder`. All failed before.

**Cost.** Beside a prune by c42e6f0d, `verify` reports false damage, as that release's does.
