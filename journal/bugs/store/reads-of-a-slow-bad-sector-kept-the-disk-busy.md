# Reads of a slow bad sector kept the disk busy for two minutes

**Found by** an independent tester (a model), on real processes. [Letting such reads leave their flow](../overload/waiting-reads-filled-their-flow.md) had made it worse.

**How it showed.** A unit was on one copy, with a sector that took 0.1 s to fail. 32 reads over it got `EIO` after 120 s and not 15 s, and sound reads waited up to 55 s.

**Cause.** All those reads were tried again together, and each try read the sector. A try was so held for seconds, which passed for service and put the deadline off.

**Fix.** While the last word is that the copy is away, a flow tries one such piece at a time, in turn. One that is between tries fails at its deadline, whatever the credit. As soon as one is answered, all go.

**Test.** `TestReadsOfASlowBadSectorTakeTurnsAndFailOnTime` takes 131 s of simulated time without the fix, and 15 s with it. On real processes the errors came after 15 s, and the disk failed 146 reads in place of 1,300.

**Cost.** If a write mends one of many bad blocks, a read that waits for it is served only at its turn. Through `attach` that [gave `EIO`](../copies/a-read-of-a-mended-block-missed-its-turn.md) at first.

**What remained.** Each read's first try still takes the disk's time, and a sound read waits its turn behind those. That was 8 s in the tester's case, and 23 s with a bad sector in each of 32 MiB, which the tester's limit of 10 s counts as a fault.
`TestASoundReadDoesNotWaitForReadsOfManyBadSectors` showed it. We had no fix then: nobody knows that a sector is bad before its first try, so the server would have to share its disk's time between clients.

**An attempt that was not kept.** A read that fails is repeated block by block. The store let only one read at a time do that, so that sound reads could pass. In one run of the test each way, the longest wait fell only from 10.2 s to 9.7 s.
The first tries alone take 3.2 s there, against the test's limit of 2 s. And one sector that hangs would hold up every other bad block's repair.

**Since then.** That test, with a bad sector in each of 32 MiB and a limit of 2 s, is a plain one, and passed 20 runs of 20. It was not tried again on real processes.
