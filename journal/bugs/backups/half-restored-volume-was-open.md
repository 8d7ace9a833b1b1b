# A half-restored volume was open to others

**Found by** an independent tester (a model), on real processes.

**How it showed.** A client that kept trying opened `NEW.restoring-…`, read zeros and wrote.

**Cause.** The volume was created with its final lists, so that a mistake in them showed early, and closed in a second step.

**Fix.** It is created with only the restoring client. The command checks the lists itself, with the managers' own functions and their list of groups.

**Test.** `TestAHalfRestoredVolumeIsClosedFromItsBirth`.

**Cost.** Lists that are too long only with their groups' members are refused at the end. The command then goes on with other lists.
