# `volume show` named an identity that was refused

**Found by** an independent tester (a model), on real processes.

**How it showed.** A guest with a `START` wrote after a restore. `volume show` said that plain clients with its tag may write, but a tool with that tag got a read-only export.

**Cause.** The guest's write leaves its identity's tools in doubt, but the list of those that may write had only whole identities.

**Fix.** Such an identity is left out of `vouched`. It is in the new `vouched_guest`, and the text names its guest alone.

**Test.** `placement` `TestARestoreVouchesForNoIdentityWhoseToolItRefuses`, and `cmd/causeway` `TestAGuestThatMayWriteAfterARestoreIsNamedAsAGuest`. The tester's script failed before, and passes now.

**Cost.** One field in a volume's JSON. Speed was not measured.
