# The nightly `prune` deleted the only sound backup

**Found by** an independent tester (a model), who played a new administrator on real processes.

**How it showed.** One bit of the newest backup rotted, and `verify` said so. Two nights later, with `KEEP=2`, no backup could be restored. Every command had exited 0, and `backup status` said `current`.

**Cause.** `verify` recorded nothing. Later backups shared the rotten pack, since they only look whether it is listed, and `prune` counted them as whole.

**Fix.** A check stores a finding in the place for each bad object. `create` replaces such a pack, and `prune` does not count the backups that need it. `prune` also reads the packs on which the oldest kept backup differs from the doomed ones, so it is safe even before a `verify`. The commands tell the cluster how many backups are damaged. [The design](../../design/rot-and-pruning.md) has the options.

**Tests.** `TestTheBackupAfterAVerificationReplacesOnlyTheBadPack`, `TestNoPruneDeletesTheLastBackupThatRestores`, `TestAPackThatIsNeverServedIsReplaced`, `TestTheTimersReplaceARottenPackAndSaySo`.

**The same mistake elsewhere.** A failed `prune`, an interrupted `create` and a deletion of the only backup also left `status` at `current`. Each now tells the cluster. `verify` advised `create --full` even after one had been made, and now says to delete the damaged backups.
