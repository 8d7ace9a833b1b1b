# A goodbye failed a write that waited behind other volumes

**Found by** an independent tester (a model), on real processes. [The earlier fix](a-goodbye-failed-requests-that-were-being-served.md) had missed it.

**How it showed.** The servers' ports carried 2 MiB/s, and eight other volumes each had 8 MiB of writes under way. A `/wait` client sent 1 MiB and `DISC`, and got `EIO` after 15 s. Without `/wait` it was served after 32 s.

**Cause.** After a goodbye, a request was spared only while its own flow moved. A real deadline also spares one that a live peer holds and has not refused, or that is in a port's queue.

**Fix.** Those two reasons now count after a goodbye too, for as long as they would at a deadline (`hasQueued`, in `gateway/parting.go`).

**Test.** `TestAGoodbyeFailsNoWriteThatWaitsBehindOtherVolumes` fails without the fix.

**Cost.** A client that has said goodbye can keep the volume for up to 105 s longer, while one of its requests is in such a queue.

A plain deadline was still more patient with a request that a slow disk had refused. That was [fixed later](a-goodbye-failed-a-write-on-a-slow-disk.md).
