# Calls, packets and wake-ups of a small request

## The problem

On separate machines a request made about 23 system calls, a fifth of them empty reads, and sending cost twice as much as computing. We asked which of those could go. **None that is worth its risk: the messages are the cost.**

## The counts

A lab of 3 managers, 6 servers and 3 gateways ran `1dade88c` on four busy Zen 5 cores. fio sent the skewed mix of 4 KiB, 70% reads. `perf` traced every call, and these are for each request.

| | 3,000 a second: gateways | servers | managers | depth 32: gateways | servers | managers |
| --- | --- | --- | --- | --- | --- | --- |
| CPU, µs, untraced | 151 | 205 | 118 | 26 | 48 | 11 |
| System calls | 8.9 | 9.2 | 7.8 | 3.2 | 4.4 | 1.8 |
| Sends | 2.04 | 1.26 | 0.74 | 0.96 | 0.79 | 0.19 |
| Reads that find bytes | 1.90 | 1.18 | 0.74 | 0.82 | 0.70 | 0.19 |
| Empty reads | 1.87 | 1.18 | 0.74 | 0.77 | 0.69 | 0.19 |
| Polls that find nothing | 1.23 | 1.96 | 1.56 | 0.14 | 0.35 | 0.26 |
| Bare acknowledgements | 0.32 | 0.09 | 0.06 | 0.24 | 0.17 | 0 |
| Context switches | 1.52 | 1.96 | 2.78 | 0.28 | 0.45 | 0.57 |

**The limit.** With no rounds, a read is 3 sends of the nodes, and a write 5, so the mix is 3.6 less what shares a packet. Sparse traffic makes 4.0 with its rounds, and each wakes a process that sleeps.
A send, with the receiver's share of TCP and its waking, is 30% of a sparse gateway, and going to sleep is 22%. Counting calls misleads: those that can go are the cheap ones.

## Each lead

| lead | what it could gain | outcome |
| --- | --- | --- |
| No empty read after a short one | A build made each link's first read from a function of its own. That was **0.6 to 1.1%** of each kind of node, at either load. | Not built. Go forgets a socket's readiness at the start of a read, so it takes the runtime's insides, and a mistake hangs a link. |
| A poller of our own | It would save those, and Go's poll before each sleep. But Go must still wait for it, which is one more call for each wake-up. | Not built |
| No bare acknowledgements | They are a tenth of the packets, and wake nobody. Four in five are sent within our reads, as Linux does when two short segments have come with no answer between. Reading with `MSG_PEEK`, one read behind, would stop that. | Not built. Links take two unacknowledged segments for a sign of a cut. And with frames of 1,500 bytes, every block is acknowledged anyway. |
| Managers on one processor | Their sparse cost fell from 147 to 107 µs, and their deep one from 30 to 23. That is 4 to 8% of the whole. | Not built. That lab's totals were no lower, and rounds would wait behind a manager's long steps. |
| Timers | Wake-ups that bring nothing are about a quarter of a sparse server's, and a tenth of a gateway's, with the runtime's monitor. They do not grow with the load. | Left. They are what finds a cut in 5 ms. |
| A goroutine for each round | Growing its stack is 2.2% of a deep gateway. | It belongs with [the rounds](fewer-rounds.md). |

A profile of a gateway among 48 machines agrees: system calls are 32%, nearly all of them sends and reads that move bytes, and no function of ours takes over 1.2%.

## Video

For cached reads of 1 MiB, the kernel's copies are 21% of a gateway and 13% of a server. Opening is 8% of a gateway. Sealing, [the key's pass](keys-from-the-processor.md#a-cheaper-pass) and the checksum are 7, 4 and 4% of a server.
[The roofline](video-for-each-core.md#the-roofline-of-a-1-mib-read) stands. One thing is new since it: readers of a volume with no owner ask the managers, who then took 13% of a read of 1 MiB, and 17 to 20% at 256 KiB.

## The managers' other frames at full size

With no rounds at all, a follower of 400 servers still received 7,700 frames a second. We suspected pings and keepalives. They were the servers' quorum reads: 40,596 in a span in which one follower had 54,442 frames and 6,354 reports.
Gateways rescued 39,815 reads in that span, or 0.9%, whose secondary was late. With rounds, such reads were a fifth of its frames.
