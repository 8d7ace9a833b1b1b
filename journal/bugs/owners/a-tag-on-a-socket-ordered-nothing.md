# A given-up write undid a later one when a tag moved to or from a socket

**Found by** an independent tester (a model), on real processes. c42e6f0d has it too.

**How it showed.** A client of a shared volume gave a write up on a cut-off `attach`'s socket, and wrote the block at a gateway or a port, with the same certificate and tag. The old write then landed.

**Cause.** The socket's writer has the identity `NAME`, and the other `NAME/TAG`. The log orders only the writers of one identity.

**Fix.** On a shared volume, a connection with a tag is a plain client on the socket too. To match tags to sockets in the log would have needed a second form of every rule.

**Tests.** `TestAGivenUpWriteUndoesNoneWhenATagMovesToOrFromASocket` and `TestATagOrdersItsWritesOnTheSocketsOfTwins` fail without it. The tester's script passes.

**Cost.** Such a tag writes on one connection at a time, has no multi-conn, and fares like any plain client after a release or a restore.
