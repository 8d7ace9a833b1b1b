# An early `disk-lost` erased the only right copy

**Found by** an independent tester (a model), on real processes.

**How it showed.** After a power cut one disk was a moment old. Its partner, which had the last acknowledged write, started and died again.
`disk-lost`, run as soon as that server was `down`, set nothing aside and left out its warning. The rebuild dropped the copy, and old data was served for good.
A second later the same command kept the copy.

**Cause.** The leader kept a server's copies only if its last report was over 3 s old. It took a fresh report to show that the partners had compared heads with that server.
But `down` comes after 2 s, and a partner need not even have been running. A server that keeps restarting has a fresh report again and again.

**Fix.** `disk-lost` always sets the current copies aside, and always warns. The log already had that choice, so no level is needed.
The same flag had told the log that a server runs, and so that a lock must refuse. That check [moved to the leader](guards-guessed-what-a-copy-holds.md).

**Test.** `TestADeclarationKeepsTheCopiesOfAServerThatHasJustReported`, also with a server that keeps restarting. Both cases read the old data before the fix.

**Cost.** If the server still runs on that disk, it shows its heads, and its copies stay until `discard-aside`. Only then can it be removed (`TestARunningServerWhoseDiskIsDeclaredLostCanBeRemoved`).
If such a copy has a write that its partner never took, the unit waits for an operator, as when a declared disk turns up.
I feared that this would be usual under load. In `TestDeclaringABusyServersDiskLostStopsNoUnit` it did not happen.

**Not chosen.** Counting a `down` server as absent only moves the window. Freeing the copies once their heads are weighed needs a new entry, and deletes data to spare one command.
