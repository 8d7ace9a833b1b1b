# On a full shared volume, a look fences a paused gateway's writer

**Open.** **Found by** an independent tester (a model), by reading [the fix that causes it](return-to-a-full-shared-volume.md), and then on real processes.

**How it showed.** A volume had 4,096 writers, and one gateway was paused until it was called down. A connection with the tag of one of its clients opened the volume through another gateway, and wrote nothing.
When the gateway ran again, that client got `EPERM` for good if the second connection had stayed, and one `EIO` if it had left. No write was lost, and none landed late.

**Cause.** On a full volume, a registration fences its identity's writers on gateways that are down. It cannot tell a return from a look.

**Why it is open.** No fix was built. To fence only at the first write, a volume would have to hold more writers than its limit.
We kept the earlier fix because the old bug was worse: after a plain death of a gateway, none of its clients could return.

**Test.** `placement` `TestALookAtAFullVolumeFencesNobody` is expected to fail.

**Cost.** No fix, so no cost.
