# Readmitting a tool forgot a frozen run with its tag

**Found by** an independent tester (a model), on real processes.

**How it showed.** A guest's run seemed to have crashed, and was released with `--no-bar`. A tool with its tag lost a connection, and the next run wrote. The operator readmitted the tag for the tool. The first run woke, and overwrote the second's write.

**Cause.** `volume readmit` forgot every outdated client of the identity. That included a run whose place another had taken, which `volume show` does not list.

**Fix.** It keeps such a run, and the one that took its place, without which the first would shut every start out.

**Test.** `placement` `TestAReadmissionKeepsARunWhosePlaceAnotherHasTaken`. `TestAReadmissionClearsEveryRunOnceAStrangerHasWritten` guards the other side. The tester's script failed before, and passes now.
`TestAWriteAfterARestoreOutdatesTheOtherClientsOfItsIdentity` expected the frozen run to write after a readmission. It now expects a refusal, and that a new start writes.

**Cost.** That run's `START` cannot be used again after a `readmit`. Speed was not measured.
