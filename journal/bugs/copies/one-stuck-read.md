# One stuck read stopped a whole server

**Found by** an independent tester (a model), by reading.

**How it showed.** In the simulation, an only copy refused every request for as long as one read was stuck. It was not run on real processes.

**Cause.** A disk counts as stopped if it has reads and finishes none. The server then refused all requests, so no other read could show that the disk works.

**Fix.** While reads stand still, the server reads a stored block of its own choice. The disk counts as stopped only if that hangs too.

**Test.** `TestOneStuckReadDoesNotStopAnOnlyCopy`.

**Cost.** A few reads of 4 KiB a second, while another is stuck.
