# A second restore shut out a volume's only guest

**Found by** an independent tester (a model), on real processes.

**How it showed.** A guest with a `START` went on after a restore. After a later one, from a new backup, it got a read-only export until it was readmitted.

**Cause.** [An earlier fix](restore-took-an-identity-for-one-client.md) left the tools of the guest's identity in doubt. A description could name a last writer only for all of its clients, so it named none.

**Fix.** A description can name a last writer for its guests only. A restore checks that against the copies like any last writer, and then doubts the same clients as before.

**Test.** `placement` `TestLaterRestoresLeaveAVolumeToItsGuestAndNotToAToolOfItsTag`. `TestALaterRestoreKeepsOutAGuestAfterWhichAnotherWrote` guards the other side. The tester's script failed before, and passes now.

**Cost.** One field in a description. Speed was not measured.

**Its limit.** A guest still needs `volume readmit` after any restore if no description had listed the volume's guests. It also did if a tool of its identity was outdated, which was [fixed later](restore-shut-out-a-guest-for-its-tool.md).
