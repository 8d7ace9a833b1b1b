# The journal

One file for each design decision or bug: the problem and how it showed, each option with its numbers, and what failed.
An entry describes the code of its day, and is not kept up to date. The [manual](../README.md#the-manual) describes today's.

## Read these first

1. [Prior art](design/prior-art.md): how other block stores treat partial cuts.
2. [Keeping two copies equal](design/replication.md): the replication protocol.
3. [Confirming reads](design/confirming-reads.md): why a read asks the other copy.
4. [Detours](design/detours.md), and [over standing links](design/standing-links.md): how I/O goes round a cut.
5. [The classifier](design/classifier.md): from a matrix to a verdict.
6. [How soon a silent server is given up](design/deaths.md): a short stall against a second copy.
7. [Floors and receipts](design/floors-and-receipts.md): how an old disk is found out.
8. [Who may write to a volume](design/owners.md).
9. [Wrong answers that no node can know to be wrong](design/what-no-node-can-know.md).
10. [Can the tests fail?](design/planted-bugs.md)

## The rest

[Designs](design/README.md) lists every decision. Bugs are by area, and each area's page begins with its recurring causes: read that before you change the area.

| area | what goes wrong |
|---|---|
| [Owners](bugs/owners/README.md) | Who may write: tags, fences, goodbyes, shared volumes |
| [Restore](bugs/restore/README.md) | Managers that were restored or put back |
| [Copies](bugs/copies/README.md) | Resyncs, moves, bad blocks, old disks and accepted losses |
| [Store](bugs/store/README.md) | One server's files and file system |
| [Links](bugs/links/README.md) | Detours, lossy links and verdicts |
| [Overload](bugs/overload/README.md) | Queues, memory and narrow ports |
| [Operators](bugs/operators/README.md) | Commands, the API, credentials, membership and checks |
| [Backups](bugs/backups/README.md) | Volumes' backups: sweeps, their order, and commands that stop or overlap |
| [Workstations](bugs/workstations/README.md) | Devices, mounts and systemd units |

Begin a new entry with a `# Title` line. `go run ./internal/testbed/manual` adds it to its folder's list.
