# A resync from a very lossy server does not end

**Open.** We found it while mending [that server's writes](lossy-only-copy-answered-nothing.md).

**How it shows.** A unit's only copy loses 60% of its packets. Its partner lacks 1 MiB, and in two labs had not got it after two minutes, with writes or without. The unit stays on one copy until the port is mended.

**Cause,** by reading. A chunk is one call, which starts again from its first byte at each change of connection. At about 40 KiB a second it needs 25 s.
The link leaves a connection after 0.3 s of silence, and the primary drops the learner after 1 s.

**What failed.** We gave the lane that resyncs 8 s of patience once every route is lossy, and the learner 10 s. In two more labs the resync still did not end in two minutes, so we did not keep that.

**Not tried.** Sending a chunk in pieces of a few blocks that outlast their session.

**Test.** `TestAResyncEndsThoughItsSourceLosesMostPackets` is expected to fail, and requires the copy to rejoin after the loss.
The simulation's losses cost less than TCP's: at 60% the resync ended in 9 runs of 9. So the test has 80%, where it ended in none of 8.
