# A plain power cut was called a loss

**Found by** two testers (models), on the programs as separate processes.

**How it showed.** A server returned after `recover` with a write that had never been acknowledged. The harmless `accept-loss` said that the sound disk was old, and that acknowledged writes were lost. After an early `discard-aside`, `status` said that this disk had been reverted. It said the same when a deputy returned with such a write.

**Cause.** The returned disk's head becomes the unit's floor. The dry run took any floor for an acknowledged write. And only the quarantined copy shows where that floor came from.

**Fix.** The dry run says that no acknowledged write is lost unless a disk was reverted. `discard-aside` is refused while the unit waits for that choice, and prints the `accept-loss`. The leader decides that from the servers' reports, since a unit that serves can have the same floor. No record names a former deputy, so while a server that was given up is back, the advice for a fork states both causes.

**Tests.** `TestAdviceAfterAPlainPowerCutBlamesNoDisk` and `TestADeputyThatReturnsAfterAPlainPowerCutBlamesNoDisk`.
