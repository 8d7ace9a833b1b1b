# Unread writes before a goodbye undid a later one

**Found by** an independent tester (a model), who tried the new lines of `volume limit`. That fix exposed it, and no release had it in this form.

**How it showed.** Other limited readers held the memory to wait in. A limited client sent writes and `DISC`, closed, connected again and rewrote a block. Through `attach` the old write then landed on the acknowledged one. At a gateway the old writes were dropped.

**Cause.** The writes waited unread in their socket, where no line could order anything behind them. `attach` joined the new connection to their writer at once. A gateway fenced them after 2 s, as a lost connection's.

**Fix.** A new connection waits until those that its client has left are read to their ends.

**Test.** `TestUnreadWritesBeforeAGoodbyeComeBeforeTheNextConnections`, both ways.

**Cost.** Such a handshake is refused, and must be repeated, if that takes over 15 s. On a shared volume's socket it waits for other programs' closed connections too.

**A reset.** The tester's script still failed at a gateway. A TCP that is closed with replies unread, or gets one afterwards, sends a reset, and any reset counted as a lost connection.
Linux leaves what arrived before a reset to be read. So now only the stream decides: if it has a goodbye, all before that has arrived too, and is carried out. Without one nothing more starts, as before.
The script passes both ways. The simulated network drops a reset connection's bytes, so `TestUnreadWritesBeforeAGoodbyeOutlastAReset` now uses real sockets.
What a client's own kernel discards at its close never reaches a gateway, and that includes the goodbye.
