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

No server can hear a goodbye that is still on the client's machine.

## Through TLS

**How it showed.** TLS records cannot be read without taking them from the socket, so that look found nothing in them. On real processes, a client with 16,390 small writes and `DISC` was still the owner 35 s into an outage. With 100 writes it was freed after 15 s.

**Fix, in part.** The look first decrypts up to 128 KiB, which is what the reader of a plain socket may hold too. That client is now freed after 16 s.

**Tests.** `TestAGoodbyeIsFoundInATLSConnectionThatStaysOpen` fails without the fix. `TestLookingForAGoodbyeThroughTLSSpoilsNoWrite` has a look end within a record.

**Cost.** A TLS connection that has been full for a second holds 128 KiB more, and its reader spends up to 10 ms a second on the look.

**What remains.** A goodbye that lies further on is not found, as with 16,434 small writes. Nothing is lost. `TestAGoodbyeIsFoundFarIntoATLSConnectionThatStaysOpen` was then expected to fail. A later fix made it pass.
To read all that a socket holds would take megabytes for each connection that no pool counts, and the socket would fill again behind it.
