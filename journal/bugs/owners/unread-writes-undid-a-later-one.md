# Unread writes before a goodbye undid a later one

**Found by** an independent tester (a model), who tried the new lines of `volume limit`. That fix exposed it, and no release had it in this form.

**How it showed.** Other limited readers held the memory to wait in. A limited client sent writes and `DISC`, closed, connected again and rewrote a block. Through `attach` the old write then landed on the acknowledged one. At a gateway the old writes were dropped.

**Cause.** The writes waited unread in their socket, where no line could order anything behind them. `attach` joined the new connection to their writer at once. A gateway fenced them after 2 s, as a lost connection's.

**Fix.** A new connection waits until those that its client has left are read to their ends.

**Test.** `TestUnreadWritesBeforeAGoodbyeComeBeforeTheNextConnections`, both ways.

**Cost.** Such a handshake is refused, and must be repeated, if that takes over 15 s. On a shared volume's socket it waits for other programs' closed connections too.

**Left.** The tester's script still fails at a gateway. By reading, the first reply after a real close resets the connection, which counts as a lost one. Only unanswered writes are dropped (`TestUnreadWritesBeforeAGoodbyeOutlastAReset`).
