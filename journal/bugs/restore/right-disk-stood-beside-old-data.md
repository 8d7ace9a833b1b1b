# Old data was served beside the right disk

**How it showed.** On real processes. A server was on an old disk during a restore, and its partner was stale, so old data was served: nobody could know better.
The server then started on its right disk. Its copy was set aside, and the old data was served on, with 0 unavailable.

**Cause.** Only a copy that `disk-lost` had passed over showed its head to the primary. A restore goes on without a disk in just the same way.

**Options.**

| rule | outcome |
| --- | --- |
| Weigh every returning copy | Rejected by reasoning. A primary that dies under load usually has writes that its partner never got. An ordinary snapshot of it, or its return after `node remove`, would stop healthy units, where today it is refilled or set aside. |
| Weigh a stray that was last written before the last restore | Chosen. A copy that a trusted partner left behind has no acknowledged write of its own. Only a restore and `disk-lost` go on with no such partner and no accepted loss. |

The leader puts the restore's epoch into the `Join`, so released logs replay as they did. The rest is the path that `disk-lost` already had.

**Cost.** A disk from before a restore that holds an unanswered write stops its unit until `accept-loss`.

**Since then** the rule covers [any other disk](../copies/right-disk-was-refilled.md), with no restore.

**Tests.** `TestUnitStopsWhenADiskThatARestoreMissedTurnsUpAhead` and `TestADiskThatARestoreMissedStopsNothingIfItIsLevel`.
