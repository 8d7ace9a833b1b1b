# The runbook compared half of a loss at a time

**Found by** an independent tester (a model).

**How it showed.** A rack of two servers returned with the only copies of 12 files. Neither server alone gave a sound file. The recipe then had `e2fsck` write to the mix, or had the copies discarded as compared. No file survived.

**Cause.** [The recipe's last change](the-runbook-discarded-uncompared-copies.md) took one server at a time, and checked the file system inside that loop.

**Fix.** It goes by loss, with the `--units` commands that `status` prints for that loss's decisions, and checks the file system once, at the end. Only the manual changed.

**Rejected.** Running `use-aside` for every server: after two separate losses, one server's older copy replaced what another had just brought back.

**Test.** The tester's lab with the new steps recovers 12 of 12 files with a clean `e2fsck`, also after changing back and forth. No Go test reads the recipe. `TestUseAsidePrintsTheCommandsThatUndoIt` covers its step 5.

**Cost.** None: only the manual changed.
