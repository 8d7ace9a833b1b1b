# A brief outage marked archived packs as unreadable for good

**Found by** an independent tester (a model), on real processes and a mock of S3.

**How it showed.** Backups went to `DEEP_ARCHIVE`, and the bucket answered 503 during one `prune`. Two nights later three sound backups counted as damaged, nothing had been pruned, and the data had been stored again.

**Cause.** The 503 hid the packs' class, so each got a finding. Only a successful read took a finding back, and an archived pack gives none.

**Fix.** The answer that a pack is archived takes back a finding that it was not served. A finding of rot stays. Such a pack is then trusted, as every archived pack is.

**Also.** That tester saw, by reading, that a verification counted packs that it had failed to read. So `verify --every` took an outage for a month's verification. Those packs no longer count.

**Tests.** `TestAPassingOutageLeavesNoFindingAgainstAnArchivedPack` and `TestAVerificationCountsNoPackThatWasNotServed`.
