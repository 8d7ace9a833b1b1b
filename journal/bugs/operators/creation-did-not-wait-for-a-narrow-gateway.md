# `volume create` did not wait for a gateway behind a narrow port

**Found by** a model that put a loosened test back as it had been.

**How it showed.** With a gateway at 16 KiB/s, creating 4,000 units succeeded in 8 simulations of 188, before that gateway could serve them.

**Cause.** The command gave up on a gateway whose last report was 3 s old. Reports pause that long on such a link.

**What failed.** A ping, when the reports pause: in 6 such pauses of 150 runs, the answer took up to 3.8 s, and once did not come in time.

**Fix.** A command that only adds something waits for every gateway that is not marked down, and is otherwise pending.

**Tests.** `TestACreationThatANarrowGatewayIsSlowToHearOfIsPending` passed 300 runs of 300. `TestACreationIsNotPendingForGatewaysThatHaveJustDied` guards the other side.

**Cost.** Just after a gateway dies, such a command waits for the verdict: 3.6 s on a lab. With a `window` of over 10 s it can be pending meanwhile.
