# A goodbye behind a full connection kept a volume locked

**Found** while fixing [an aborted write](aborted-write-locked-the-volume.md), and shown in the simulation.

**How it showed.** A client of `VOLUME/TAG/wait` disconnected in an outage, with over 64 MiB of requests unanswered. Nobody could open the volume until the outage ended, or for an hour.

**Cause.** A full connection is not read. The front end did look ahead once the stream had ended, and found the goodbye, but told nobody until it had got that far.

**Fix.** It tells the export at once, which starts the usual deadline for what is left.

**Test.** `sim` `TestAGoodbyeBehindAFullConnectionIsHeard`.

**Cost.** None that is known.

**What remains.** A client that says goodbye behind a full connection and keeps its side open stays the owner until the outage ends, or for its hour. An independent tester (a model) showed that with 16,390 small writes.
Nothing is lost. `TestAGoodbyeBehindAFullConnectionIsHeardThoughTheSocketStaysOpen` shows it.
