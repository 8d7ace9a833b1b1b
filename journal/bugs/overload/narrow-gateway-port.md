# Requests behind a narrow gateway port got EIO

**Found by** an independent tester (a model), on real processes.

**How it showed.** With a gateway's port at 2 MiB/s and six clients moving 8 MiB each, requests got `EIO` after 15 to 25 s, while the port was busy with their data.

**Cause.** The gateway's own queue made its peers look silent, and a request past its deadline fails the moment that its peer has been silent for 1 s. Once the gateway was fenced,
it also moved its pieces from one late gateway to another, up to 17 times each, all through the same port.

**Fix.** The link notices when every pong has waited in a long queue for a second or more. While that is so, and for 10 s and two such waits longer, no deadline ends a request,
and pieces stay with a gateway until it has been silent for 8 s. `Stale` and `Fenced` no longer count as refusals.

**Test.** `TestRequestsBehindANarrowGatewayPortOnlyWait`. On real processes, one run each at 1, 2 and 3 MiB/s had no error, with waits of up to 63 s.

**Cost.** Behind a full port, a request that has no route gets its `EIO` late, by up to 105 s, and a change of gateway can take 8 s.

**What failed.** Not counting `Stale` and `Fenced` passed once, and then failed 3 runs of 3: a trace showed that the requests had not been refused at all.
A fixed memory of 10 s failed in the simulation, where the queue grew longer than that between two pongs.

**What is left.** Such a gateway is still fenced and readmitted, and each change sends its pieces again. The limit of the deadline plus 105 s still holds, so a port that is narrow enough still gives `EIO`.
