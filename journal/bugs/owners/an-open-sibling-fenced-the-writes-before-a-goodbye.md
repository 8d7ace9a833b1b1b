# A sharer's open connection dropped the writes before a goodbye

**Found by** an independent tester (a model), on real processes. c42e6f0d has it too.

**How it showed.** A client of a shared volume opened its next connection, sent `DISC` on the old one, closed it, and wrote on the new one. Only 2 or 3 of the 40 limited writes before `DISC` were carried out. None had been acknowledged.

**Cause.** Only a handshake waited for a sibling's leftovers. A first write fenced its siblings without asking.

**Fix.** The first write asks too, and waits. It holds memory that those writes may need, so after 15 s it is hung up on, having fenced nobody.

**Tests.** `TestASharersOpenConnectionDropsNoWriteBeforeItsGoodbye` and `TestAFirstWriteFollowsTheLeftoversFromBeforeItsConnectionOpened` fail without the fix, at a gateway and on `attach`'s port.

**Cost.** One more round of questions, for the first write of a connection that has open siblings.

**Left.** By reading, a sibling that the handshake could not count is still fenced unasked: its gateway was silent, or there were eight or more.
