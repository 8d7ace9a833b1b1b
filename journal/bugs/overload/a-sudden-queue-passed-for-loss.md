# A sudden queue passed for loss

An independent tester (a model) found it on real processes. It was a regression, from the fix for [loss that passed for a queue](loss-passed-for-a-queue.md).

## How it showed

A gateway's port narrowed to 128 KiB/s while a client streamed reads through it. Nothing was cut.
Another client's read of one block got `EIO` after 15 s, in 16 of the tester's 17 labs. The release before served it in all 12, once the queue had passed.

## Cause

A long round trip earned [an allowance](../../design/allowing-for-queues.md) only if under one packet in eight had been resent since the last brisk pong.
But a sudden queue makes TCP time out too, and a gateway that reads sends few packets of its own.

We printed the kernel's counters at every long trip. The gateway's connection to the busy server timed a trip of 10.8 s, with 8 resends among 38 packets.
Its other connections looked the same. The only trips that counted were of 323 ms, at a server, whose pongs were in the queue.

## Fix

A queue can be proved. A kernel reports a segment that arrives twice at once, and never repeats the report (D-SACK). Loss and cuts can drop such a report, but only a queue can delay it.
So if a connection's count of lost segments has stood for 70 ms and then falls, a packet has waited in the network (`lateDuplicates` in `health/resends.go`).
That link's long trips then count whatever it has resent, until its next brisk pong and for 20 s at most.

The two older tests still judge links with no proof, so loss and healed cuts earn no more than before. A queue that causes no resend has no proof, and needs none.

## Options

The first three were judged on the printed counters, and not built.

| option | why not |
| --- | --- |
| Take needless resends out of the share | The reports of the latest resends are in the queue themselves. The trip above would have had 4 in 38, and others 4 in 32 or 5 in 34, on both sides of the limit. Lost acknowledgements make resends needless too. |
| Count only what was resent since the kernel's trip last grew | The first such trip came after 11 s, too near the deadline. |
| Stop the clock while the gateway's own port is full | That guess was [deleted before](../../design/allowing-for-queues.md#what-went-and-what-stays). It does nothing for a queue at a server or a relay. |
| Take any fall of the count as proof | A reading can come between a resend and its prompt report. `TestAPromptlyReportedDuplicateProvesNoQueue` fails with this rule. |

In the failing lab, the first late report came 2.7 s after the queue began.

## Results

The tester's script plays three labs, and passes if all three serve the read. It passed 1 of 9 runs before, and 10 of 10 with the proof alone. The read then waited 7 to 55 s.
The script of loss between others still had every error at 15.0 s, 25 times.

**The proof alone was not enough at 64 KiB/s,** where the queue is of 60 to 120 s. The gateway's first long trip took 11 s, and nothing more was timed for 18 s.
The kernel's average showed that trip as 4 s, and the proof came just behind its pong, when the next ping had hardly waited. So a proven queue now counts by the longer of the two pings' waits, up to 8/3 of the kernel's figure (`creditedQueue`).

| at 64 KiB/s | labs | served | `EIO` within 50 s | otherwise not served |
| --- | --- | --- | --- | --- |
| The release before the regression | 16 | 7 | 0 | 6 at the limit of 120 s, and 3 in which the script gave up |
| The proof alone | 15 | 6 | 9 | 0 |
| With the kernel's figure scaled, up to this ping's wait | 10 | 5 | 5 | 0 |
| Up to the last ping's wait too | 16 | 14 | 2 | 0 |

**Tests.** `TestASuddenQueueEarnsItsAllowanceThoughTCPResends` and `TestAProofJustBehindALatePongCountsItsWholeWait` play those counters. The simulated network's queues cause no resends, which is why no story had shown the fault.

## Cost, and what remains

One more reading of `TCP_INFO` at each look at an overdue ping. Those looks thin out as the wait grows. It was not timed.
A machine with `net.ipv4.tcp_dsack` turned off gives its peers no proof. The read still waits for the whole queue.
Behind a proven queue, a request with no route gets its error later than the kernel's figure would have had it, by up to 8/3.
We did not trace the last two errors at 64 KiB/s. The next thing to try is one proof for all of a node's links: in earlier failures, a trip of over 20 s went uncounted on a link that had no proof yet.

**A stream that is already running is worse.** All the labs above narrowed the port first. An independent tester (a model) then narrowed it to 256 KiB/s under a stream of 8 MiB reads, which makes a queue of about 30 s.
Another client read and wrote one block in turn, and got `EIO` after 15 s in 5 labs of 10, plain and through `attach`. So did both labs of c42e6f0d and both of ca46262b, so this is no regression. That had [another cause](a-queue-on-the-way-in.md).
