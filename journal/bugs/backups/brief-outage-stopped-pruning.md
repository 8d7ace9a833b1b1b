# A brief outage left sound backups unprunable for a month

**Found by** an independent tester (a model), with a proxy before an S3 server. No release had it: it came with [findings](../../design/rot-and-pruning.md).

**How it showed.** The bucket answered 503 for four seconds during a `prune`. Five nights later there were six backups with `KEEP=3`, and the alarm for damage was still on. All were sound.

**Cause.** Only a verification took back the finding against a pack that was not served, and `prune` kept every unreadable backup. The design had wrongly put the cost of such a finding at one more copy of the pack.

**Fix.** `create` and `prune` first read those packs again. A backup that only a finding makes unreadable is pruned when it is old enough, as a whole one is.

**Beside it.** A `verify --every` that reached no data counted as that period's. It is now repeated the next day.

**Tests.** `TestAPassingOutageLeavesNoFindingAfterTheNextCommand`, `TestAPackThatIsNeverServedIsReplaced`.
