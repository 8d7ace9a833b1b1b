# `node remove` does not know of a kept file that was never reported

**Open.** It was suspected by a model, from reading the code. The simulation shows it.

**How it shows.** A server writes a `kept-*` file, and dies before a leader has its next report. The rebuild lacks the block, so the server stays a source and its removal is refused.
`give-up` warns that it may have the only copy. After that, `node remove` says nothing of the file. It deletes nothing, but an operator may then wipe the disk.

**Cause.** The log learns of the files only from reports.

**No fix was tried in code.** The resync would have to wait until the log has the mark, and the server would have to tell that mark from an earlier one that is about to be cleared.

**Test.** `sim` `TestAKeptFileThatNoLeaderHeardOfStopsItsServersRemoval`, expected to fail.

**Cost.** No fix, so no cost.
