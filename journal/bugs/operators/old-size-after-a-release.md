# An owner's attach gave an old size after a release

**Found by** an independent tester (a model), on real processes.

**How it showed.** A workstation was cut off while its client owned a volume. The volume was released, grown and written elsewhere. A copy that started on that workstation just before the network returned took half of the volume, with the new owner's data, and exited 0.

**Cause.** After 3 s without a leader, an `attach` whose client was the owner described the volume from its own record. A release does not reach it.

**Fix.** The exception is gone. Every handshake has the leader's word.

**Test.** `sim` `TestAnOwnersAttachGivesNoOldSizeAfterARelease`, which fails without the fix. `TestASecondProcessOnOneSocketIsReadOnly` expected handshakes to succeed with no managers, which is this bug. It now makes them with a leader, and expects an error without one.

**Cost.** With no leader, an owner's process cannot open a further connection: the handshake waits 15 s and fails. Its open connections go on.

**What was not done.** The tester suggested keeping the exception for the owner's own process. That process can use its new connection for a copy just as well.
