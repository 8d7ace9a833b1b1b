# A silent gateway was called drained

**Found by** an independent tester (a model), on real processes.

**How it showed.** The gateway paused for 5 s during its drain. The command exited 0 while a client wrote through it.

**Cause.** A gateway that did not report counted as having no clients.

**Fix.** The drain waits for it, and says so. `node remove` asks first if its last report had clients, however old that is.

**Test.** `e2e` `TestASilentGatewayIsNotCalledDrained`.

**Cost.** The drain of a stopped gateway does not end: remove it instead. The API's nodes gain `last_clients`.
