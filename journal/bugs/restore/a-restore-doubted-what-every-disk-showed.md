# A restore doubted what the disks showed

**Found by** models: the first case by reading, and the others by testers with real processes.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| The power fails just after a relief. A restore with every disk makes the unit wait for `accept-loss`. | The new primary's catalog still called it stale, and no other catalog knew better. | With no server gone or old, and one history, a head in an epoch that no catalog has is served. | `TestARestoreServesACopyThatHadOnlyJustRelievedItsPrimary` |
| A restore after a drain quarantines copies: those of 16 to 42 units of 1,500. | A server deletes a copy that has moved away only after it has been vetted. The restore had no place for it, and set every such copy aside for an operator. | A copy that is only an earlier state of the newest becomes a source, if its catalog or the backup shows that it was the unit's. It goes once two current copies lack no block. | `TestARestoreQuarantinesNoCopyThatHadMovedAway` |
| A volume is rolled back and written while a copy is away. A restore without the primary closes it as half rolled back, and advises a second rollback, which would destroy those writes. | It looked for the rollback only in copies. | A log that spans the rollback counts too. | `TestARestoreKeepsARollbackThatOnlyADeputysLogHas` |
| A stale copy is refilled after a restore, and the primary's disk is lost meanwhile. Writes that a running former deputy has are lost. | The record of where a stale copy's closed log is came only from a dismissal at level 9. | A restore writes it from the logs that it finds, and the leader from those that are shown after an upgrade. | `TestAfterARestoreACopyTakesAClosedLogBeforeItsRefill` |

The quarantine had been put down to drains that were under way, and stayed untraced for that reason. A tester then saw it in 5 of 5 copies after a drain that had ended.
The first story for it passed without the fix, since the simulated server had deleted its copy within a second.

**Not fixed.** A second restore, with a disk that the first went without, still makes the unit wait. The first restore keeps neither the floor nor the reason for which it called the unit lost, so nothing shows that this disk is enough. `status` now says that its copy must be accepted (`TestASecondRestoreServesTheDiskThatTheFirstWentWithout`).
