# Releasing a colleague forgot a sleeping workstation's tag

**Found by** an independent tester (a model). c42e6f0d has it, and [forgetting dead processes](a-release-kept-a-dead-process.md) had brought it back.

**How it showed.** A workstation with an owner and an idle, tagged client fell asleep, and was released. A colleague wrote, crashed and was released too. The workstation woke, and its client wrote over the colleague's block from a new process.

**Cause.** Nobody can tell a sleeping workstation from a dead one. The first release forgot its processes, and the second its tag.

**Fix.** To release one owner says nothing of other workstations. So their sockets' tags now stay, connected or not, as guests always have. Only a release of the free volume, or `readmit`, forgets them.

**Test.** `TestReleasingAColleagueForgetsNoTagOfASleepingHost` fails without the fix.

**Cost.** Such a tag needs one more command before it may write again.
