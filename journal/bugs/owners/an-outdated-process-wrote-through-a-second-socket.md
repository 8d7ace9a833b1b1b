# An outdated process wrote through a second socket

**Found by** a tester (a model), in 4 runs of 4.

**How it showed.** A process read a volume on one `attach` socket, and a colleague wrote. That socket then gave it a read-only export. A second socket of the same host gave it a writable one, and it put the old block back.

**Cause.** Only the first socket's token file remembered the process. The log deletes a process's record at its clean disconnect.

**Options.**

| option | why not |
| --- | --- |
| One token file for the host | Attaches of different users or containers share no directory that is safe to write. |
| Give each process an implicit tag | Tags are never forgotten, so each run of a tool would use up one of a volume's 65,536, and show in `volume show`. |
| Keep the process's record in the client table | A dozen rules scan that table, and nothing tells the log of an exit. |
| **The log keeps a copy of each socket's file** | Chosen. Each copy replaces the last, so exited processes drop out. |

**Fix.** From level 9 a handshake gives the log the file, by the processes' host-wide names. The log judges the process by its token from the last other socket (`owners/host_processes.go`). An `attach` also sends its file when it starts, when the level rises and after a restore, so nothing rests on when the process connected.

**Wrong guesses.** Copies were first ordered by their highest generation, but a shared volume's processes all have the same one. And an owner that had only looked through a second socket could not return to its first, so the process that wrote last is always let in.

**Cost.** One more entry in the log for each writable handshake on a socket. A socket that is never used again leaves its last processes listed. At 16,384 of them new processes are refused, until the idle volume is released.

**What remains.** Both attaches must be of this release. A first one that has been stopped since before the upgrade, or since before a restore, has told the log nothing.

**Tests.** `sim/owners/host_processes_test.go` and `placement/host_processes_test.go`.
