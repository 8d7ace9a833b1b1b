# Writes before a `DISC` were dropped if the client closed at once

**Found by** an independent tester (a model), with a bare client on `attach`'s socket. QEMU and libnbd wait, and did not meet it.

**How it showed.** A program sent writes and `DISC`, and closed. If it had ever had two connections, most of the writes were dropped, and the volume was freed as after a clean end.
If its connection was full, 16,000 of 18,000 were dropped, and it stayed the owner. None had been acknowledged.

**Cause.** Two places took a close for the end of the matter before the reader had come to the goodbye.
A writer with several connections dropped any write whose connection had closed, since the client might have repeated it on another. And the sender hung up at the first reply that it could not send.

**Fix.** Only the reader decides how a connection ended. Such a write waits for its word (`gateway/closing.go`). A reply to an NBD client that has closed is dropped, and the reader goes on.

The suggestion for the first was to ignore the close once a goodbye has been found. That leaves a close which comes just after the reader has looked, and a first write that is started later, by its claim.

**Tests.** `TestAWriteBeforeAHastyCloseLandsOnlyIfAGoodbyeFollows`, `TestAGoodbyeBehindAFullConnectionOutlastsAReplyThatCannotBeSent`, and both of the tester's scripts.

**Cost.** None for a connection that is open. A reset over TCP was [mended later](../owners/unread-writes-undid-a-later-one.md).
