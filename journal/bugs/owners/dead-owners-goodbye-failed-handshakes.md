# A dead owner's unread goodbye failed every handshake

**Found by** an independent tester (a model), on real processes. [An earlier fix](unread-writes-undid-a-later-one.md) caused it, and no release had it.

**How it showed.** An owner asked for 96 MiB, sent `DISC`, and lost power. Its return was still refused after two minutes, and so was a colleague. On a shared volume's socket, a program with unread reads failed other programs' handshakes.

**Cause.** Handshakes waited for any goodbye that was unread. This one lay behind replies that nobody would take.

**Fix.** They wait only if writes lie before the goodbye, and only while the connection has closed or is being served.

**Tests.** `TestAnOwnerThatDiesBehindItsGoodbyeCanReturn`, `TestUnreadReadsBeforeAGoodbyeHoldUpNoOtherConnection`, and the tester's script.

**Cost.** Such a dead client's unread writes are dropped when it returns. None was acknowledged.
