# A restore follows one history

## The problem

A log has two histories after its managers were put back, or after two restores that each gave up the other's servers.
b302a5a5 merged them: settings and drains by the leaders' clocks, access lists by intersection, and for each volume an offer of one side's copies.
Each fix of that merge had added a case, and three open tests still showed `status` offering an empty or old copy over a whole one, or none at all.
Two more showed that an earlier release's rival histories were mixed. And the whole restore ran at each replay, so it held 38 format guards.

## Options

Only the last was built. The others were turned down by reading the code and its tests, and have no numbers.

| option | why not |
| --- | --- |
| Mend the three offers | The offer has to guess which side the operator wants, and to stay right as disks come and go. That is what kept failing. |
| Refuse whenever two disks have different gaps | A server that heard nothing of the lost end joins a log that was put back within a second. Either `--gone` would then give up sound data, in the commonest case. |
| Adopt one history, and set the other's copies aside in the same cluster | That keeps the offers and `use-aside` across sides, and two volumes with one ID still cannot both be kept. |
| A new chain of random IDs in every catalog | Released catalogs lack it. A restore's epoch is already random where it matters, and the surveys already chain those. |
| **Refuse only if no history has every restore and every command** | Chosen. |

## The rule

`placement/restore_history.go` looks for a catalog, or the backup, that has all the restores and operators' commands of all the others. Without one it refuses, and prints each side's `--gone`.

- A branch with no command is no rival. Its descriptions count as of the fork. A volume that changed hands there has no last writer, and a unit with a head in each branch waits. That last check used to need the exposed log, and now works from a backup too.
- A backup of the other side is used as if it were from before any volume. Refusing it would strand an exposed log, of which no backup can be taken.
- A disk that a restore gave up, and that did nothing since, is no rival either: a second restore is the way to its writes. If its volume has not changed since, its description is the later one. Otherwise a missed change of the lists closes the volume.
- Revocations are still united, from every disk that was heard.
- One ID for two volumes is a refusal of the same kind. Without a series, two names on disks that hold the ID count as two volumes.
- After a restore that kept no survey, two current copies with unequal heads wait.

The leader now works the restore out on a snapshot, and the entry carries the resulting state. Replay checks and stores it, so three copies can change the restore with no guard.
Old entries replay through `format5_restore*.go`, a frozen copy, which the 1,735 recorded logs of b302a5a5 check.

## Gains and costs

| | b302a5a5 | now |
| --- | --- | --- |
| Live lines of the restore in `placement` | 2,370 | 1,980, and 1,800 frozen |
| The entry for 400,000 units on 400 servers, in one run | 14.4 MB without its descriptions | 7.7 MB |

That plan took 7.3 s and its apply 1.2 s, on a busy machine. The plan holds no lock. Fewer lines went than the 1,100 that were hoped for: telling a rival from a straggler is 270.

The other side's data needs a restore of its own, and a copy. A unit that crashed with a write in flight waits needlessly, if the last restore was an earlier release's.
A disk that was away while an old volume was undeleted under a new name must be named as gone.

Still alike: two volumes of an earlier release with one ID and one name, and two sides of such a release's restores whose heads happen to be equal.

## Found on the way

A server of the side with the higher epochs stopped the other side's managers as it started, in 5 of 8 runs: its signed epoch looked like a lost end.
The word of a server that the last restore gave up is no longer weighed. Its disk is refused anyway.

## A late move

It was suspected, from the catalogs' lag of 0.3 s, that `--gone` misses a move of that last moment, and that the source should save its catalog before it sends.
It does not: [the heads carry that evidence](../bugs/restore/unsaved-move-to-a-gone-server.md). `TestARestoreServesNoOldDataHoweverLateAMoveCame` cuts the power 0 to 400 ms after a move's end, and the unit always waits.
No save was added. It would stop the drain of a server whose disk takes no more files.
