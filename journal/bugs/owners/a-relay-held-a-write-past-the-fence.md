# A write that a relay held past the fence undid a twin's

**Found by** a developer (a model), by reading. It then showed on real processes.

**How it showed.** An `attach` of a shared volume was stopped, and a twin with its credential wrote a block. A write that reached the first one's old connection after it had gone on landed on top.
So did one that had waited in the `attach`, if the twin had once lost a connection.

**Cause.** A write was judged by the generation under which it started. And the log counted no twin that went on from a stored token.

**Fix.** A write goes by the generation under which its connection opened. Once that is overtaken, the connection is hung up on at its next write. The log counts every registration.

**Tests.** `TestAWriteThatARelayHeldPastTheFenceUndoesNoneOfATwins` and `TestAFencedWriteIsNotRepeatedAfterATwinHasReturned` fail without it. Both hold on real processes. Two older tests wrote on such a connection, and now connect again.

**Cost.** The kernel does not reconnect, so such a mount must be made again. It takes two writers with one credential, and a fence. Level 6 has no such guard.

**What no rule mends.** An `attach` that answers is never fenced, and a held write then looks like a second program's. Two untagged twins could only be made to shut each other out. That was reasoned, and not built.
It is a limit of the fault model (`TestAWriteThatARelayHeldOnAnAttachThatAnswersUndoesNoneOfATwins`), which [a tag](a-tag-on-a-socket-ordered-nothing.md) removes.
