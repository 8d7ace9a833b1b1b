# `node remove` did not know of a kept file that was never reported

**Found by** the developer (a model) of [the fix for a new leader](new-leader-forgot-kept-files.md), as what that left open. Another developer (a model) showed it in the simulation.

**How it shows.** A server writes a `kept-*` file, and dies before a leader has its next report. The rebuild lacks the block, so the server stays a source and its removal is refused.
`give-up` warns that it may have the only copy. After that, `node remove` says nothing of the file. It deletes nothing, but an operator may then wipe the disk.

**Cause.** The log learns of the files only from reports.

**Fix.** After `give-up`, [the removal asks first](removal-outran-give-up.md) until the server has reported a bare disk, and that report also tells of its files.
The log still learns of the files only from reports, so `status` does not name this one.

**Test.** `sim` `TestAKeptFileThatNoLeaderHeardOfStopsItsServersRemoval`. It was not tried on real processes.

**Cost.** That of the rule.
