# Pruning backups that may have rotted

## The problem

Backups share packs, and only reading a pack shows that it has rotted. A tester's script [left no backup that restores](../bugs/backups/prune-deleted-the-only-sound-backup.md), two nights after `verify` had named the bad pack.

## Where a finding goes

| option | why it lost, or won |
| --- | --- |
| Delete the bad pack, so that it counts as missing | It needs no new object, and older releases would heed it. But one bad read would destroy up to 8 MiB, of which all but a bit may be right. |
| Mark the damaged backups | A verification takes hours. A backup that runs beside it shares the pack, and has no mark. |
| Keep it in the cluster | `verify` and `prune` need no cluster, and a place outlives its cluster. |
| **Mark the object** | Whoever lists the marks derives the backups, from the indexes of the marked segments alone. With no damage that costs one listing. |

A missing object's mark only says where to look, and each command looks again. So a disk that was away during a verification leaves no backup looking damaged.
A pack that the place refuses is marked too, since some S3 servers answer for rot as if they were busy. Each `create` and `prune` reads such a pack again, since [a passing fault once kept the alarm on for a month](../bugs/backups/brief-outage-stopped-pruning.md).

**A wrong guess.** The first version had `restore` refuse a marked backup unless it was named by its ID. That broke the documented way to put a sound copy back and run the same command again, which an existing test follows. The second version only warned, and a tester saw it take a damaged backup beside a whole one. It now asks for an ID only if there is such a choice.

## What `prune` reads

Marks alone leave a gap: with a monthly verification and `KEEP=7`, the last sound backup goes three weeks before anybody looks.

| option | reads each night | keeps a backup that restores |
| --- | --- | --- |
| Trust the marks | nothing | only if a verification came first |
| Verify one kept backup | the whole volume | yes |
| **Read what the oldest kept backup has and the doomed lack** | one incremental | yes: any other bad pack is the doomed backup's too |

`TestNoPruneDeletesTheLastBackupThatRestores` rots objects at random over 100 histories of 12 nights. It fails with marks alone, and passes with the reading. `TestAPruneReadsOneIncremental` counts one pack a night.

**Cost.** Each night reads as much as one night wrote, and the whole volume once after each full backup. A bucket may charge for that, so `prune --listing-only` turns it off. Packs in an archive class cannot be read, and are trusted.

These are milliseconds for whole commands, in a directory, as the range of three runs with the old and new programs in turn. They ran on three cores of a busy AMD EPYC, with 0.65 s stolen in 84 s.

| volume, and its nightly change | command | before | after |
| --- | --- | --- | --- |
| 4 MiB, 1 MiB | `create` | 135 to 142 | 126 to 141 |
| | `prune` | 27 to 32 | 35 to 65 |
| | `verify` | 17 to 49 | 33 to 47 |
| 256 MiB, 32 MiB | `create` | 215 to 278 | 224 to 277 |
| | `prune` | 28 to 33 | 64 to 75 |
| | `verify` | 100 to 141 | 135 to 148 |

A `verify`, `prune` or `delete` whose `--dir` names a cluster that does not answer waits 5 s for it.
While a shared pack is bad, the backups that need it stay until `KEEP` sound ones are newer, so the place holds up to twice as many.

## Telling the cluster

`create`, `verify`, `prune` and `delete` each send a survey: the latest whole backup's time, and the count of damaged ones. It replaces what the log had, so the alarm ends when the damaged backups go, and a deleted backup no longer counts as current. The survey is a new field of a log command, so it needs level 9.
