# A manager that was behind the log dropped floors

**Found by** a model, by reading.

**How it showed.** Only in the tests below. A manager that had yet to apply a unit's epoch answered as a witness of a write in that epoch, and kept no floor.
So just after a failover or a creation, most managers could have answered and none remember. Disks that were then put back would pass, if the gateways had restarted too.

**Cause.** A floor counts only from a copy of its unit, or any server could stop any unit. A state that is behind cannot tell, and took that for a no.

**Fix.** It keeps such a floor with its server's ID, saves it with the others, and hands it to the leader. Whoever first has the epoch judges it (`manager/floors_early.go`). The last release ignores the new field.

| other way | why not |
| --- | --- |
| Do not count that manager as a witness | One with a hung disk never catches up, so writes would go on with no witness. |
| Believe any server that had a copy in the old state | A new volume has none, and a floor from a lost history would hide the true one. |

Neither was built.

**Tests.** `TestAManagerThatIsBehindTheLogPassesOnAFloor` and `TestAFloorFromAheadOfTheLogCountsOnlyFromACopy` fail without it.

**Cost.** Memory for up to 65,536 floors of each server, while a manager is behind.
