# A tag's ninth idle connection was forgotten

**Found by** an independent tester (a model), on real processes.

**How it showed.** A tag had nine idle connections, and wrote on a tenth. Another client wrote while the oldest one's gateway was paused. The oldest reconnected, and overwrote that.

**Cause.** A handshake asks about eight of its identity's other connections. It treated the rest like those of a dead gateway, which their client may have left.

**Fix.** It takes the rest for open.

**Test.** `placement` `TestAConnectionThatAHandshakeDoesNotAskAboutIsTakenForOpen`. The tester's script failed before, and passes now.

**Cost.** A tag that leaves more than eight connections at a dead gateway needs `volume readmit`, if another client writes before that gateway is back. Speed was not measured.
