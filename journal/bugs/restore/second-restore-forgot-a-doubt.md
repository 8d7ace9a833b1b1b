# A second restore took the earlier owner for the last writer

**Found by** an independent tester (a model), on real processes.

**How it showed.** A volume changed hands just before a crash. The first restore refused the old owner, and a second let it write over the later writer's data.

**Cause.** The first restore kept the owner and cleared the last writer. The second filled the last writer in from the owner, as it had to for the records of earlier releases.

**Fix.** That is done once, at the upgrade, and for undated descriptions. An empty last writer is otherwise a doubt, and stays one until somebody writes.

**Test.** `TestADoubtAboutTheLastWriterOutlastsASecondRestore`.

**Cost.** None known.
