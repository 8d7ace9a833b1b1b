# An upgrade accepted a command that the old release had refused

Found by an independent tester (a model), by reading the state machine and upgrading real labs.

## How it showed

On dfbefa1, `settings set trash-for=30d` is refused. Two servers were then drained, and the cluster was upgraded to 54d7575. A unit that held
acknowledged data read as zeros, and `status` was clean. From b0dc396 a refused `volume readmit w 127.0.0.9/32` left managers that served nothing.

## Cause

A refused command stays in the log, and each start judges it again. The new release knew the setting, so the entry now took an epoch. Every later
entry that names a unit by its epoch then missed, so the log put the units back on the drained servers. Those that had the data deleted it as unlisted.

## Fix

- The log has format 5. Every new rule, and every write to a new field, is guarded by `txn.before(5)`. State from earlier releases is brought up to date
  by `txn.upgrade`, at the first entry of format 5, and not when a snapshot is read. Managers take their snapshots at different entries, so only the first gives them all one state.
- Two rules had been changed for old entries too. Such an entry is now judged as the last release that ran on the log judged it. The manager finds that release
  from the newest old format among the entries on its disk, before it applies any.
- Each entry names the epoch and generation that an earlier entry came to on the leader. A manager that computed others stops, and says what to do.
- A release's first entry takes a snapshot, so older entries are replayed once.

## Tests

- `TestAnOldEntryIsJudgedAsTheLastReleaseJudgedIt` has both commands, in logs that went through none, one or two earlier upgrades.
- `TestReleasedLogsReplayUnchanged` replays logs that `testdata/record-logs` recorded from the three releases' own tests. It compares each entry's epoch, generation and refusal, and the last state.
- `TestAReplayThatDiffersFromTheLeadersStops`, `TestAManagerWhoseStateDiffersStopsAndTheRestGoOn`, `TestAReleasesFirstCommandTakesASnapshot` and `TestTheMachineForeseesTheLogOnDisk`.
- The tester's script lost the unit on 54d7575. It now reads all the data back, from dfbefa1 and from b0dc396.

## Cost

Log format 5. About 35 bytes an entry, one snapshot at an upgrade, and a guard for each changed rule, for good.

## What was weighed, and what went wrong

- Judging each entry by its own format looks right and is not: a cluster that was upgraded to 54d7575 has built on 54d7575's reading.
- I expected a third difference, in dfbefa1's restore, which was rewritten since. The recorded logs show none. They hold only what the releases' tests did, so that is no proof.
- The first recording gave four false differences. Some old tests mark a command as an older entry in memory, which its encoding does not show. The recorder now writes the older format for those.
- A snapshot at each orderly stop was left out. It would protect only the entries after the last one that a later entry names, and only against a later release that also failed the recorded logs.
- The check cannot tell who is right. If managers already differ, those that differ from the first leader stop. The changelog's upgrade step takes a snapshot on the old release, so that nothing old is replayed at all.
