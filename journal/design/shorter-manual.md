# A shorter manual, and the cases that left it

## The problem

The README, CONTRIBUTING, the changelog and `docs/` had 28,620 words by `wc -w`, against an aim of 22,000. The sentences were already short. The length came from cases:
each fix had added its exception to the page, so the step that an administrator needs stood among ten that they never would.

## Options

| option | outcome |
| --- | --- |
| Say the same in fewer words | Not taken. What is left is as terse as can be read. |
| Put a command's cases and limits in its `--help` | Taken, in `cmd/causeway/details.go`. They are beside the flags that they explain. |
| Put what only a developer needs beside the code | Taken: the store's bytes are in its package's comment, and the commands for each kind of test in the test beds' README. |
| Drop what a refusal or `status` says when it happens | Taken, as for the reasons against each file system. |
| Drop the tables for upgrades from older releases, about 2,100 words | Not taken. Their data still opens directly, so every step still holds. |
| Drop the generated references, or the tested recipes | Not taken. They cannot go stale, and nobody reads them through. |

That left about 25,100 words, so the aim is missed. About 2,100 are the changelog of earlier releases, and 2,800 the performance page and the known issues, which were not touched.

## The cases that are written nowhere else for users

These held when they left the manual.

### Routine work

- Three copies take half as much disk again, and keep writes on two copies when a rack is lost. They do not end the wait after a power cut. `volume create`, `volume set` and the setting `copies` can ask for them.
- A new server is refused if its rack looks like a misspelling of another, or if it shares a machine with another rack's server. Servers that have already joined so get no new copies, and one is drained if a unit has both copies there.
- `volume delete`, `rename` and `set --shared` refuse a volume that is in use, or while any gateway does not answer.
- In a script, `credential revoke` does not ask about the writers that it fences. A revoked name can be issued again if the command reaches the managers, or finds `credentials/NAME.revoked` from the folder that revoked it.

### Runbook

- A resync or rebuild takes a quarter of a full port, and other moves pause for it. It slows only writers that outrun it, by about 5 s at most (25 s once a unit has been gaining its second copy for 30 s), and none while its link keeps falling silent. A stale copy that makes no progress for 5 minutes is rebuilt elsewhere.
- If too many servers are slow at once, clients wait for them, and `status` names them.
- If a unit waits because a client shows a write from over 1,024 restarts ago, which no copy can check, accept the copy that served.
- If an earlier release merged two restores, accept one side's servers for all of a volume.
- Every copy that `accept-loss`, `use-aside` or `disk-lost` passes over is set aside, and so is any on a returning disk that the managers cannot account for.
- A manager or server refuses to start while its data disk is not mounted. To move its data to the root file system on purpose, delete the note that the error names.
- A full server takes overwrites of volumes with no snapshots, unless something else keeps filling the file system.

### Managers

- When a server falls silent, its partners ask the leader whether they may go on alone, and the leader has witnesses probe it. One that was given up too soon is refilled as soon as it answers.
- A restore also keeps later moves, groups, bars, drains, removals of nodes and accepted losses. A volume that went to the trash since the backup no longer expires. A recovered volume has no last writer.
- Until `finish-restore`, an operator who was revoked since the backup is refused only once a server that knew of that has started.
- After a restore, a shared volume stays open to everybody that it did not keep out, until it is deleted or unshared. An address cannot be readmitted then: its client needs a tag, or the release.
- When a restore takes back a server that was given up, `status` offers its copies for units that wait, and the rest are set aside. Volumes, revocations and changes that only it knew return with it. If they conflict with later ones, the stricter outcome holds: the volume is closed until `volume access`, or has no last writer, and a group keeps only the members of both times.
- Histories are also rivals if managers that were put back took commands, as the end that they lost had.
- If both sides revoked one name, it is revoked again: renew its credential.

### Trouble at a workstation

- While the owner has frozen a file system, another machine that is listed as a reader can copy the volume.

### Monitoring

- The page's list of 9,000 volumes may be 20 s old.

### Verdicts

- At `121315d`, 8 of the 10,000 patterns of `bench verdicts` had any mistake, and no healthy node was fenced or evacuated.
- A machine gives one witness. If all its servers lose one gateway, those are `link` faults. If they lose many, or die, each gets its own verdict, and is rebuilt.
- A slow server's partners drop its copies at once, and it comes back when it passes a burst of work. A copy that finishes nothing for `stall-after` is dropped without a trial.
- At 1,600 servers, a wide cut's verdict can stand for 33 s after it heals.
- A fault that spreads slowly from one gateway to others gets the first one fenced for a while.
- Separate many-to-many faults share one verdict.
- No verdict covers a gateway's port that is idle, carries 50 MiB/s, or holds up only writes on their way in.

### Node settings

- A port closes its oldest connection past a limit: 64 for health, 1,024 for the admin API, 2,048 unfinished handshakes, and 4,096 links from one name. Each is at most a sixteenth of the limit on open files.

### The admin API

- Another command, or other arguments, under a used `Idempotency-Key` are refused. A repeat leaves out what is no longer known: a volume's lists after a restore, and a `mark` that has been replaced.

### Disk format

- A store on an unfit file system is drained only while two racks have fit servers that work. `node undrain` overrides that.

### Snapshots

- After a restore, a snapshot that only the data shows is listed as `recovered-ID`, with no lock. It has the volume's present size, and gives `EIO` in the units that were added after it.

### NBD, and who may write

- If an outdated process on `attach`'s socket was killed, or is still connected, and the next write is another workstation's, the whole socket is outdated until `volume readmit` or a reboot. Only exports with `/own` go by their tags there.
- `SOCKET.writer` remembers up to 4,096 processes. Those outside `attach`'s PID namespace stay there until a reboot, and need tags before Linux 6.9.
- A release bars the owner's certificate, or else its tag or address. While there is an owner, `--no-bar` keeps guests and unlisted tags. `readmit` refuses while an outdated connection answers.
- A volume lists up to 16,384 outdated clients, but only the last 32 that disconnected in order, and keeps 65,536 more unlisted. Past 100,000 deleted names with such lists, a deletion is refused.
- On a shared volume, a connection's first write fences its identity's earlier ones, so that a write which was given up never lands late. All processes on an `attach`'s socket are one writer. Writers that lost a connection, and guests, are outdated when the sharing ends.
- A returning owner waits until its old connection has been silent for up to 2 s.
- A gateway has another 128 MiB for `attach`. Requests hold memory while they wait, but other connections wait too only behind 8 stuck ones with requests of 32 MiB, or 192 with requests of 4 MiB.

### Deployment

- In QEMU's options, without `reconnect-delay` requests fail as soon as the gateway stops, and without `auto-read-only=off` a guest starts even though its disk is read-only.
- With an I/O scheduler, Linux 6.12 drops nbd-client's connection when a program is interrupted as it saves.
- A dead client seems alive until HAProxy closes its connection, and can only read if it returns before that. That is why the recipe closes silent ones.

### Architecture

- Large bodies are sealed apart, and travel between records.

### Backups of volumes

- Each file of a backup is read back from its disk, unless `--no-read-back` is given. An S3 server checks each object's MD5. [The design](backup.md#speed) has its speed.

### iSCSI

- Both protocols share a gateway's memory, and iSCSI has 128 MiB more for waiting writes. Past that the gateway answers `TASK SET FULL`, and narrows the session's window.
- The tests of iSCSI use open-iscsi, QEMU and libiscsi, and run the Windows `attach` under Wine. The macOS one is only built.

### Cluster settings

- Dead or slow servers are too many only if they are so both as machines and as servers.
