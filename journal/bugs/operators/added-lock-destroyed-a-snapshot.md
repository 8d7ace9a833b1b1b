# Adding a lock to a schedule destroyed a snapshot

**Found by** an independent tester (a model), on real processes, while checking the fix for changed schedules that left a volume with no snapshot. That fix had caused it, and no release has it.

**How it showed.** After `--weekly 1`, the command `--weekly 1 --lock 1d` asked nothing, and replaced the week's only snapshot with a new one.

**Cause.** A period whose snapshot had no lock counted as having none. The second snapshot pushed the oldest out, and the command's question did not count it.

**Fix.** A period never gets a second snapshot. A new lock holds from the next one on, as it always had.

**Test.** The last step of the transcript `snapshots/testdata/changed_schedules`.

**Cost.** None.

**Not chosen.** Counting the extra snapshot in the question. A command that is meant to protect snapshots would then still cost one.
