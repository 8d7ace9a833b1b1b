# A reset threw kept receipts away

**Found by** a developer (a model), in reading [the rule for paused managers](../../design/a-kernels-word-for-a-paused-manager.md).

**How it showed.** A write goes on once most paused managers' kernels have its receipt. If its server then dies or reboots, those connections are reset. A manager that resumed and wrote to one before it had read it closed the socket, and lost the receipt. Old disks could then have served old data.
A test of two links lost 40 calls of 40. Four tries on a real lab did not hit the race.

**Cause.** Any failed write closed the connection at once, and with it the kernel's queue.

**Fix.** At a manager, a write that meets a reset leaves the closing to the reader. Linux gives that the queued bytes first, and then the end. Other nodes still close at once, since nobody relies on their kernels.

**Test.** `TestAManagerReadsTheCallsOfAServerThatDiedDuringItsPause`. Its first form passed without the fix, since a reader holds its own answers back until it has drained its buffer. Another connection's reader now sends them.
