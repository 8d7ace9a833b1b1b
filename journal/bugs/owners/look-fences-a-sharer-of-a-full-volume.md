# On a full shared volume, a look fences a paused gateway's writer

**Found by** an independent tester (a model), by reading [the fix that causes it](return-to-a-full-shared-volume.md), and then on real processes.

**How it showed.** A volume had 4,096 writers, and one gateway was paused until it was called down. A connection with the tag of one of its clients opened the volume through another gateway, and wrote nothing.
When the gateway ran again, that client got `EPERM` for good if the second connection had stayed, and one `EIO` if it had left. No write was lost, and none landed late.

**Cause.** On a full volume, a registration fences its identity's writers on gateways that are down. It cannot tell a return from a look.

**What was tried.** Such a connection got a generation that was fenced from the start, and so took no place. Its first write would have asked for another, and only that would have fenced the old connection.
In `placement` the look then fenced nobody. But a true return held no place either: once its dead gateway had restarted, strangers could fill the volume, and its renewal was refused. That is `EPERM` on an export that was opened for writing.
`TestAReturnToAFullVolumeHoldsItsPlaceBeforeItWrites` shows that, and stays as a guard. The attempt was dropped.

**Fix.** We had guessed that to keep a place, a volume would have to hold more writers than its limit. But a place can be kept without a writer in it.
From level 7 the first attempt is back, and a stranger is also refused a place that such a connection may need. An iSCSI login still fences at once, as it must.

**Tests.** `TestALookAtAFullVolumeFencesNobody`, `TestAPlaceThatComesFreeIsKeptForItsClientsReturn` and `TestNoPlaceIsKeptForALookThatHasEnded`.

**Cost.** The first write of a return to a full volume takes two more entries in the log, and 0.1 s.
