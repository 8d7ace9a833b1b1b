# A return through the log had its server evacuated

**Found by** an independent tester (a model), as a lead, before any release had such returns.

**How it showed.** A server with a port of 40 MiB/s returned beside quicker ones. It was called slow and evacuated, where dae66154 had it back in 10 s.

**Cause.** Six pages of up to a MiB were asked of each deputy at once. That made a queue of over 100 ms in the port, which the server's check of its link then found. A refill keeps that queue under 10 ms.

**What was tried,** in a simulation of 160 MiB behind one queue, with two deputies. A refill took 4.2 to 4.4 s.

| attempt | after a pause | after a restart |
| --- | --- | --- |
| As it was | Called slow | 7.8 s |
| Fewer calls while a large page takes over 30 ms | Called slow | 5.8 s |
| That, and a rest when one call is too many | 4.6 s | 7.0 s. But a return got only 17% of a full link, and took half as long again on a port that queues fairly. |
| **Fewer calls, and none while the link is being checked** | 6.8 s | 5.8 s |

**Test:** `TestAServerIsNotNamedSlowForTheQueueOfItsOwnReturn`.
