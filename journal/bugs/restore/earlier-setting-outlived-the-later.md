# A restore kept the earlier of two histories' settings

**Found by** a model whose role is not recorded, from reading: [an earlier fix](restore-believed-the-wrong-history.md) names it as what remained. The developer (a model) of the fix then showed it on real processes.

**How it showed.** `trash-for` was set to an hour, the managers were put back, and it was set to 30 days. After `finish-restore` it was an hour.

**Cause.** The higher epoch held, and which history has that is chance.

**Fix.** A choice carries the leader's time, and the later holds. That time is never before the replaced choice's, so a clock that jumps cannot reorder one history. Drains go by the same rule.
A safer direction for each setting was dropped: most have none. Either value is one that an operator chose.

**Test.** `placement` `TestOfASettingThatBothHistoriesChangedTheLaterHolds`.

**Cost.** One field in log format 5 and catalog format 3. To set the value that a setting already has is still no change, so it does not outweigh the other history's.
