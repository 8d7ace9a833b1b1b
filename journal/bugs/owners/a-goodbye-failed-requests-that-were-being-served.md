# A goodbye failed requests that were being served

**Found by** an independent tester (a model), on real processes. [Finding a goodbye in an open socket](goodbye-behind-a-full-connection.md) had made it far likelier.

**How it showed.** A `/wait` client sent ten reads of 32 MiB and `DISC`, and took its replies at 10 MiB/s. Six reads got `EIO` after 16 s. So did writes of zeros through `attach --deadline 1h`.

**Cause.** A goodbye started a bare timer of the usual deadline. A real deadline spares requests that wait their turn, and this one did not.

**Fix.** The time counts only while the connection has unfinished requests and none of their pieces is served. It is also spared while one of them waits in a flow that moves (`gateway/parting.go`).

**Tests.** `TestAGoodbyeFailsNoRequestThatIsBeingServed`, `TestAGoodbyeFailsNoRequestThatWaitsBehindAnotherClients` and `TestAnOutageThatBeginsLongAfterAGoodbyeGetsTheUsualDeadline` fail without the fix. Both of the tester's cases pass.

**Cost.** One atomic count for each piece and two for each write, which was not measured. A client that has said goodbye keeps the volume for as long as its requests are being served.

Our first tests met [an older limit](goodbye-cut-a-long-backlog-short.md), with 64 MiB at 2 MiB/s.
