# A first write and its connection's reader waited for each other

**Found by** an independent tester (a model), on real processes.

**How it showed.** A client sent more than its connection has room for, then `DISC`, and shut its sending side. Nothing was ever answered.

**Cause.** The first write needed a proof, and waited to learn whether the connection had ended in order. The reader needed room to reach the goodbye.

**Fix.** A goodbye that has been seen ahead is that proof.

**Test.** `TestAGoodbyeBehindAFullQueueProvesAFirstWrite` fails without it. The tester's script passes.

**Cost.** None.
