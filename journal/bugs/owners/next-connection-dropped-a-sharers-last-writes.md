# A sharer's next connection dropped the writes before its goodbye

**Found by** an independent tester (a model), on real processes.

**How it showed.** A limited client of a shared volume sent 40 writes and `DISC`, closed, connected again and wrote. Only 2 to 4 of the 40 were carried out. None of the rest had been acknowledged.

**Cause.** On a shared volume a handshake did not wait for an earlier connection that was ending, and its first write fenced that.

**Fix.** It waits for those writes, as on other volumes. An `attach` does so for its own port.

**Test.** `TestASharersNextConnectionDropsNoWriteBeforeItsGoodbye`, and the tester's script, both ways.

**Cost.** Such a handshake must be repeated if that takes over 15 s. A connection that was open already still fences them with its first write, and so does one that cannot ask their gateway.
