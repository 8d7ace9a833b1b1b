# `status` gave no way back to a disk that had been declared lost

**Found by** an independent tester (a model), who followed the runbook.

**How it showed.** A rack died with only copies. One of its servers got `disk-lost`, the loss was accepted, and both returned. The comparison then showed 4 of 8 units, since `status` had notes only for the other server.

**Cause.** An acceptance recorded which copy had served only if the unit was not lost. That was meant for a unit that a restore found no copy of, whose primary has never served.

**Fix.** It is recorded unless a restore lost the unit. `status` gives the note once the disk is back.

**Test.** `TestStatusNamesTheWayBackToADiskThatWasDeclaredLost` fails without it.

**Cost.** None.
