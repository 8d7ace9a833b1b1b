# A goodbye skipped the check of the access lists

**Found by** an independent tester (a model), by reading. It needs a client of one's own, so it was shown only in the simulation.

**How it showed.** Any workstation got any volume's record and lists by sending a goodbye, and counted as its client, which held up a deletion.

**Cause.** A writer that has lost its access must still be able to free the volume, and that exception covered the whole answer.

**Fix.** Such a call is passed on, and does nothing else. No workstation is sent the lists.

**Test.** `sim` `TestAGoodbyeGivesAStrangerNothing`.

**Cost.** None.

**What remains.** A refusal still shows that the name exists, as NBD's does, and the volume's ID.
