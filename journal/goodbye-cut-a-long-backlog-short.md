# A goodbye cut a long backlog short

**Found by** a developer (a model), while testing [another fix](a-goodbye-failed-requests-that-were-being-served.md) in the simulation. The last release has it too.

**How it showed.** A client sent 64 MiB of requests and then `DISC`, and the servers' ports carried 2 MiB/s. The socket was closed while replies still flowed. No acknowledged write was lost.

**Cause.** The front end waited 30 s in all for the replies after a goodbye.

**Fix.** The 30 s count from the last piece of a reply that was sent.

**What failed.** At first they counted from the end of a batch of replies, which can be 64 MiB. An independent tester (a model) was still cut off when it read 1 MiB a second. `TestASlowReaderGetsEveryReplyAfterItsGoodbye` has that.

**Test.** `TestALongBacklogBeforeAGoodbyeIsAnsweredWhileItMoves` fails without the fix. `TestGoodbyeClosesTheExportAtOnceAndStillAnswers` had the old moment of the hang-up, and now demands the new one as exactly.

**Cost.** A connection that has said goodbye keeps its memory for as long as its replies flow.
