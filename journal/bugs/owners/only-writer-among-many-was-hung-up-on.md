# The only writer among many connections of one identity was hung up on

**Found by** a model that [checked which tests had been loosened](../../design/tests-that-had-been-loosened.md).

**How it showed.** On a shared volume, eight connections of one identity never wrote. A ninth was hung up on at its first write.

**Cause.** A first write is carried out only if no earlier connection has written since it opened. A handshake asks about eight at most, so with more there was always doubt.

**Fix.** All but the first of those connections must ask the log before they write. So from level 7 the log answers for them: when one asks, the later connections that were not told of it may never write.
To ask about all would have cost a crowd of connections the square of their number.

**Tests.** `TestTheOnlyWriterAmongManyConnectionsOfOneIdentityIsServed` was expected to fail, and now passes. `TestAFirstWriteUndoesNoneOfManyEarlierConnections` is the guard.

**Cost.** Two flags in the roster. An iSCSI login must learn which earlier sessions live, so it keeps the bound.
