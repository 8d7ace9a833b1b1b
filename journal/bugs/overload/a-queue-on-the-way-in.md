# A queue on the way in had no length until it had passed

An independent tester (a model) found it on real processes. Every release had it.

## How it showed

A gateway's port narrowed to 256 KiB/s while a client streamed reads of 8 MiB through it. Nothing was cut. Another client's read of one block got `EIO` after 15 s, in 5 labs of 10, and in 3 of our 4.

## Cause

We had every node print its kernel's counters each second. The stream's server had 4 MiB in flight when the port narrowed, which is a queue of 16 s in front of the gateway.

- The gateway's kernel still showed a round trip of 1 ms after 15 s. A kernel times a trip only at its end, and no acknowledgement had come through.
- The server's kernel timed the queue all along, up to 13 s. But [an allowance](../../design/allowing-for-queues.md) travels in pongs, and those were in the same queue.

So whether the read was served depended only on whether that first queue was shorter than the deadline.

**We had guessed wrongly** that [the proof by late duplicates](a-sudden-queue-passed-for-loss.md) needed only to be shared among a node's links. No link had such a proof: those reports were in the queue too.

## Fix

The gateway did have evidence. The stream's bytes kept arriving, in order, and none of their segments acknowledged its ping. So they had left the server before the ping came, and had waited for as long as it had.

Four such arrivals, 45 ms or more apart, now prove a queue as long as the ping's wait (`health/stale.go`). They count from 1.5 s, and the last must come after 3 s.
A cut cannot imitate that, since TCP stops within a window. Loss leaves holes, which start the count again. A peer that is slow to read has acknowledged the ping.

That left a second cause. After about 10 s the gateway took its own resends of that ping for heavy loss, and closed the stream's connection to make one with a shorter time-out.
The rest of the queue then arrived at a closed socket, and proved nothing. A link with a proven queue no longer counts as losing heavily.

| build | labs with an `EIO`, at 256 KiB/s | at 64 KiB/s, before the limit of 120 s |
| --- | --- | --- |
| Before | 3 of 4 | |
| Stale arrivals, counted from 3 s | 0 of 8 | 5 of 10. One had only three arrivals in time, and the two others that we traced lost the connection. |
| Counted from 1.5 s, and the connection is kept | | 0 of 10 |

At 64 KiB/s the queue takes one to two minutes, and one lab in each ten reached the limit of 105 s beyond the deadline, as it should.
Before the fix, a stream of writes gave no error in 4 labs, and nor did narrow servers in 4. There the sender's own kernel times the queue.

**Tests.** `TestRepliesThatAcknowledgeNothingProveAQueue`, `TestRepliesProveNoQueueByThemselves`, and the script `port-narrows-under-a-running-stream`.
No story had shown it, since the simulated network tells both ends of a delay in either direction at once.

## Options

| option | why not |
| --- | --- |
| One proof for all of a node's links | See above. |
| TCP's `rcv_rtt` | It stayed at 1 ms. Linux takes a sample only when the echoed time stamp changes. |
| Count stale arrivals over all of a node's links | On paper. It would also cover a queue made of hundreds of small replies, but a lossy node has some such link at any time. |

## Cost, and what remains

Two readings of `TCP_INFO` at most every 45 ms, on a connection whose ping is over 1.5 s old and which still brings bytes.
A queue of over a deadline that comes at once, and holds under four packets of any one connection, still looks like a cut. We could not make one, but an independent tester (a model) then did: 768 reads of 4 KiB in flight over 24 servers (`port-narrows-under-many-small-reads`).
On idle cores, reads got `EIO` after 15 s in 4 labs of 6 at 64 and 128 KiB/s, and in none of 6 at 256 KiB/s. On busy cores they did in 6 labs of 7, at 64 to 256 KiB/s. It is no regression: at 256 KiB/s, ca46262b failed in 3 labs of 3, and c42e6f0d in 1.
The cause was not traced, but the last option above is the one to try.
