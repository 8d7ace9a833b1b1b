# Managers that forgot an old release's move let the old copies serve

**Found by** reading [the fix for later moves](managers-forgot-the-end-of-a-move.md), and shown in the simulation.

**How it showed.** A release from before nominees counts a learner, which then writes alone. The managers are put back, and the cluster starts on this release without that server. The old copies served old data.

**Cause.** They had stored no name to wait for.

**Fix.** A server that finds such a release's catalog has each current copy nominate all its unit's learners, and replaces the catalog only once those names are on disk (`replica/nominees_old.go`).
The names come from the record, so after a gap the leader leaves a move alone while its target and a current copy are both unheard.

| option | outcome |
| --- | --- |
| Begin old moves and resyncs again at the upgrade | Too late: the learner has already written. Any request after the upgrade has a nominee anyway. |
| Have the log hold those units | It would change what the entry that raises a log to level 6 does, and that is released. |
| Mark the units as the store converts them | The store does not know their learners. |

None of those was built.

**Tests.** `TestManagersThatForgetARejoinOfAnOldReleaseLoseNoWrite` and `TestManagersThatForgetAMoveOfAnOldReleaseLoseNoWrite` read old data without the fix. They edit this release's files, and run no old program.

**Cost.** In such an upgrade, a unit whose stale copy's server is missing waits for it, or for `disk-lost`. A disk with no catalog is not taken for an old one.
