# A tag's open connection to `attach`'s port was forgotten

**Found by** the author (a model) of the [fix for two gateways](connection-at-another-gateway-was-forgotten.md), as what that left open.

**How it showed.** A client kept a connection open on `attach`'s port, and wrote on a second through another `attach` with the same certificate. Another client wrote while the first `attach` was silent, or on a shared volume that had taken the name. The first connection's client could then write again.

**Cause.** A handshake asked only gateways whether they still had its tag's other connections.

**Fix.** It asks an `attach` too, and waits for its next heartbeat.

**Test.** `sim` `TestAConnectionToAPortIsRememberedThoughItsTagWroteThroughAnother`. The case of a silent `attach` was also run on real processes: it lost the write before, and does not now.

**Cost.** Such a handshake waits up to 0.52 s. It waits all of that if the tag left a connection at an `attach` that was killed, for as long as the log lists it as open. That is the limit in the code, and was not timed.
