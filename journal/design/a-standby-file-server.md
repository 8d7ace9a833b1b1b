# A standby file server, and encrypted disks

**The problem.** A volume has one writer, and a studio shares files. Samba over `attach` worked, but had no tested recipe, and no safe way for a second server to take over. Disks were legible.

**The choice.** Both are recipes on existing tools, with no new code: [sharing](../../docs/sharing.md) and [security](../../docs/security.md). Tests in guests run the pages' own blocks.

A takeover is an operator's `volume release --owner`, which already fences the old server and bars it. The test shuts out a server that still runs, just after a write, and reads every file from the standby.

| option | result |
| --- | --- |
| `attach --standby-for`, which takes over a silent owner | Not built. Silence does not tell a dead server from one that is cut off, and still serves its clients from its cache. |
| keepalived runs the release | Not offered. If only the two servers are cut from each other, each in turn shuts the other out. Data stays safe, but the share flaps. |
| CTDB, with a clustered file system on a shared volume | Not tried. It needs a lock manager with fencing of its own. |

Three options carry the safety. `sync always` and `dirsync` leave nothing that Samba has answered in the old server's cache. `x-systemd.rw-only` makes a barred server's mount fail, where it would otherwise fall back to reading, and serve files that change under it.

**What the tests found.** The first dm-crypt recipe left the mount to the server's unit, and `server --check` rightly refused a disk that fstab lists and that is not mounted.
