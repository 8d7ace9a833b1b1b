# `attach`'s socket ignored a client's tag

**Found by** an independent tester (a model), with a real QEMU.

**How it showed.** A QEMU that had opened `VOLUME/TAG/wait` on the socket was saved. Another machine wrote. The guest was resumed with its tag, as the manual says, and wrote over that. A port of the same `attach` refused it.

**Cause.** On the socket a cache was a process, and only `/own` heeded a tag. A resumed guest is a new process.

**Fix.** The process is still the writer, and its tag is now vetted and listed as well (`placement/listing.go`, `attach/tags.go`). A claim names the process's tags, so that its own writes do not outdate them. It needs level 7, and a new `attach`.

| option | what became of it |
| --- | --- |
| Refuse a tag on the socket | Not built. `/wait` and limits need one. |
| Treat a tagged client as one on a port | Not built. It loses multi-conn, jobs with one tag would replace each other on a shared volume, and an owner would return from the upgrade of its `attach` as a stranger. |
| **List both** | Chosen. |

**Tests.** `TestATagOnASocketIsOutdatedLikeAnyOther`, and the tester's script. The simulation's clients had all sent their host's tag on sockets too, unlike real ones. They no longer do.

**Cost.** One more log entry for a handshake with a tag. A new process with an outdated tag only reads. After a restore of the managers, a tag on any socket but the last writer's needs `readmit`.

## What another tester (a model) then found

| fault | fix | test |
| --- | --- | --- |
| A running owner was refused for its own tag, and QEMU hung. Its claim had not named that tag, since its `attach` was old, or had restarted. | The owner's tags are not vetted: it has made the latest write. | `TestAnOwnerIsNeverRefusedForItsTag` |
| A tag, or an iSCSI viewer, that stayed connected across `upgrade finish` was never listed. | The answer says whether it was, and it is asked for each second until then. | `TestACacheThatIsOpenAcrossAnUpgradeIsListedAfterIt` |
| We had spared sockets a restore's doubts, so an outdated tag wrote after one. | Only the last writer's host is spared. | `TestAfterARestoreOnlyTheLastWritersSocketTakesTags` |
