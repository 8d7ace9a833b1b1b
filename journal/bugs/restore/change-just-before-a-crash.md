# A restore lost a change made just before a crash

**Found by** reading the manual, which admitted it, and then shown in the simulation.

**How it showed.** A writer was taken off a volume's list, every node lost power 10 ms later, and the managers were restored from an older backup. The writer was back on the list.

**Cause.** A command answered once the log had it, and a server rests for 0.2 s after each save of its catalog.

**Fix.** The leader holds each command's answer until catalogs in two racks have its outcome, and those of all the servers whose copies it changed (`manager/saving.go`).
It prefers the volume's own servers. The request carries the volume's description, so any other will do if those are slow, or dead and not yet missed. A server that is asked cuts its rest short.

**Test.** `sim` `TestARestoreKeepsAChangeMadeJustBeforeACrash`, `TestARestoreKeepsAChangeThatNoneOfTheVolumesServersHeard` and `TestARestoreKeepsARevocationMadeJustBeforeACrash`.
The first one's first form lost nothing, since an idle server saves at once. It needs another change just before.

**Cost.** Each command waits for two or more saves, and for up to 3 s if a server that it needs has just died. Not measured. One new call on the wire.

**What remains.** With [one rack in reach](command-that-one-rack-saved.md), or none, the managers' disks are needed to keep the change, and a restore is for when those are lost.
The only other course is to refuse, but `revoke`, `disk-lost` and `managers remove` are needed in just such an outage. So the command acts, and [fails until a server has saved it](../operators/commands-succeeded-before-they-held.md).
