# A goodbye behind a full connection kept a volume locked

**Found** while fixing [an aborted write](aborted-write-locked-the-volume.md), and shown in the simulation.

**How it showed.** A client of `VOLUME/TAG/wait` disconnected in an outage, with over 64 MiB of requests unanswered. Nobody could open the volume until the outage ended, or for an hour.

**Cause.** A full connection is not read. The front end did look ahead once the stream had ended, and found the goodbye, but told nobody until it had got that far.

**Fix.** It tells the export at once, which starts the usual deadline for what is left.

**Test.** `sim` `TestAGoodbyeBehindAFullConnectionIsHeard`.

**Cost.** None that is known.

## With the socket still open

**Found by** an independent tester (a model), with 16,390 small writes. The client stayed the owner until the outage ended, since the front end looked ahead only in a stream that had ended.

**Fix.** A connection that has waited a second for room peeks at its socket, and again each second. A goodbye there starts the usual deadline, and changes nothing else.

**Tests.** `TestAGoodbyeBehindAFullConnectionIsHeardThoughTheSocketStaysOpen` in the simulation, and `TestAGoodbyeIsFoundInASocketThatStaysOpen` on the kernel's TCP and Unix sockets. On real processes the volume is now freed, at a gateway and through `attach`.

**Cost.** One copy a second of what a stuck connection's socket holds. It was not measured.

**What remains.** TLS records cannot be read without taking them from the socket, so a goodbye in them is not found. Nothing is lost. `TestAGoodbyeIsFoundInATLSConnectionThatStaysOpen` is expected to fail.
To read ahead would take memory that no pool counts, and the socket would fill again behind it, so we did not build that. No server can hear a goodbye that is still on the client's machine.
