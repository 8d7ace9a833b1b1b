# A restore forgot the processes of a socket whose attach had stopped

**Found by** a tester (a model), on real processes.

**How it showed.** A process read a volume on one socket, whose `attach` then stopped. The managers were restored, and a colleague had written. A second socket let the process put its old block back.

**Cause.** The log's [list of processes](../owners/an-outdated-process-wrote-through-a-second-socket.md) was in no catalog. Only a running `attach` listed its processes again.

| option | why not |
| --- | --- |
| After a restore, refuse every process that is older than its `attach` | It refuses an editor that never had the volume open, for good. |
| Compare the process's age with the restore's | Safety would rest on two machines' clocks. |
| Describe the processes when the owner changes, as guests are | It is free, but misses a process that is outdated only by a write after the restore. |
| **Describe them, and save each new one in its handshake** | Chosen. |

**Fix.** A volume's description has the latest 256 processes, and a restore adds them to the backup's. The entry that lists a new one takes an epoch. Stored entries of the same level must not, so each call now names its rules (`owners.Rules`).

**Cost.** A new process's handshake waits for one server to save its catalog, for at most 100 ms. Every server of the volume rewrites its whole catalog for it, as for a new owner. A shared volume with over 256 processes skips that.
In a lab of one volume in memory, the median of 100 handshakes rose from 13.3, 13.9 and 11.4 ms to 16.1, 15.7 and 14.6, in alternate runs. Those had 3 AMD EPYC cores, and the host stole 0.2 to 1.4 s of all 32 in each. Large catalogs and real disks were not timed.

**What remains.** No catalog describes a destroyed volume, so its processes may write to a namesake. A mark among the vacated names would shut every new process out of that namesake.

**Tests.** `TestAProcessIsOutdatedAfterARestoreThoughItsAttachHasStopped`, and the tester's script.
