# An upgrade clears a client that was outdated before its volume became shared

**Open.** An independent tester (a model) saw it once on real processes, in an upgrade from `54d7575`. A test of the state machine shows it.

**How it shows.** A client loses its connection, another writes, and the earlier release makes the volume shared. After the upgrade the first client gets a writable export, and can write from its old cache.

**Cause.** That release marked a roster as its volume became shared, and heeded the marks only if that ended. The upgrade [removes those marks](lost-sharers.md) (`listSharers`), so as to lock out no sharer. A client that was outdated before has the same mark.

**Test.** `placement` `TestAnUpgradeKeepsAClientOutdatedOnAVolumeThatWasSharedSince`, expected to fail. No fix was tried.
