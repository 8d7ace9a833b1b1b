# A goodbye cut a long backlog short

**Found by** a developer (a model), while testing [another fix](a-goodbye-failed-requests-that-were-being-served.md) in the simulation. The last release has it too.

**How it showed.** A client sent 64 MiB of requests and then `DISC`, and the servers' ports carried 2 MiB/s. The socket was closed while replies still flowed. No acknowledged write was lost.

**Cause.** The front end waited 30 s in all for the replies after a goodbye.

**Fix.** The 30 s count from the last piece of a reply that was sent.

**What failed.** At first they counted from the end of a batch of replies, which can be 64 MiB. An independent tester (a model) was still cut off when it read 1 MiB a second. `TestASlowReaderGetsEveryReplyAfterItsGoodbye` has that.

**Test.** `TestALongBacklogBeforeAGoodbyeIsAnsweredWhileItMoves` fails without the fix. `TestGoodbyeClosesTheExportAtOnceAndStillAnswers` had the old moment of the hang-up, and now demands the new one as exactly.

**Cost.** A connection that has said goodbye keeps its memory for as long as its replies flow.

## The limit is gone

**Found by** a developer (a model), by reading, and then shown on real processes.

**How it showed.** A client sent a read of 2 MiB, a write and `DISC`, and took its replies at 20 KiB/s. The socket closed after 0.8 MiB. The write was stored, but its reply never came. With no `DISC` every reply came.
A read that a slow disk held for over 30 s was cut off in the same way.

**Cause.** Progress counted in steps of 1 MiB, so 30 s meant 35 KiB/s. And the timer knew nothing of why the gateway spares a request.

**Fix.** The timer is deleted. The export finishes every request, and a client that stops reading is hung up on when others need its memory, with or without a goodbye. The volume is freed before this wait, as it was.

**Tests.** `TestAReaderOfAnyPaceGetsEveryReplyAfterItsGoodbye` fails without the fix, and the real client now gets every reply.
`TestGoodbyeClosesTheExportAtOnceAndStillAnswers` demanded that a reply which took 40 s be lost. It now demands that reply, and the hang-up at once after it.

**Cost.** A client that says goodbye, and then neither reads nor closes, keeps its socket like any other that does not read.

## A client that closes without waiting

This is no bug of the goodbye. A client sent 2,000 writes and `DISC` over TCP, and closed its socket with replies unread. 342 writes were stored. All were when it only shut down its sending side and read the replies.
Such a close resets the connection, and the client's own kernel discards what it has yet to send. The server cannot tell that from a crash, after which a late write could land on a newer one.
The client had seen no reply, and the [manual](../../../docs/nbd.md#departures-from-the-specification) says to wait for them.
