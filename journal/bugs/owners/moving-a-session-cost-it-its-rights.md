# Moving a session cost it its rights

**Found by** a tester (a model), with `iscsi.portal` set. Each case showed in every run.

**Cause.** A gateway that drains or is cut off sends its iSCSI sessions away. To the cluster that is a lost connection, and the gateway did not ask what the next login would get.

| how it showed | fix |
| --- | --- |
| `qemu-img convert` failed with "Permission denied", since a name with no tag returns write-protected. A second initiator that was waiting for the volume stayed outdated. | Neither is moved (`mayMove`). A drain waits for them, as for any plain client. |
| A shared writer had a write waiting for an unavailable unit. It lost the other units too, since a login waits for every unit's fence. | A drain leaves it while a write has waited 200 ms. "Only between writes" was not built: a busy initiator might never be. |
| With no leader, a cut of 3 s ended busy sessions, and no login could follow. | A gateway keeps them if its servers still answered after the leader had fallen silent. |

**Tests.** `TestADrainLeavesASessionThatWouldLoseItsRights`, `TestADrainLeavesASharedWriterWhoseWriteWaits` and `TestASessionOutlastsABriefCutWhileThereIsNoLeader`.
