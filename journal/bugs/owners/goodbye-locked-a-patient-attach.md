# A goodbye kept a volume locked behind `attach --deadline 1h`

**Found by** an independent tester (a model), on real processes.

**How it showed.** One unit was out of reach. A client with a write waiting there said goodbye and closed. No client that may write could then open the volume, there or at a gateway.

**Cause.** [After a goodbye](aborted-write-locked-the-volume.md), requests got only the process's own deadline. For the package's `attach` that is the hour.

**Fix.** They get the cluster's deadline, whatever gave them more.

**Test.** `sim` `TestAGoodbyeEndsTheWaitOfAnAttachWithALongDeadline`.

**Cost.** A write that is unanswered at a goodbye is given up after the cluster's deadline. It was never acknowledged. An operator who raises that deadline raises this wait too.
