# The path of a healthy small request

## The problem

A bare skeleton with the same messages, cipher, checksums and journals was 1.5 to 2 times as cheap as b302a5a5 for 4 KiB requests. It had no time-outs, fences, ordering or index, so that is a bound.
Another event loop, a newer Go, profile-guided builds and a larger heap each changed under 10%.

The profile has no hot spot. These are shares of CPU for deep reads from disk, on a Xeon (Emerald Rapids):

| | server | gateway |
| --- | --- | --- |
| System calls | 40% | 40% |
| `crypto/tls`, without the calls beneath it | 12% | 15% |
| of which AES-GCM | 5% | 8% |
| Allocating and collecting | 3% | 7% |

## Records of our own on direct links

TLS copies a record twice more than it must, uses the standard library's cipher, and keeps buffers for each connection. Detours already had records of their own.
So after the greetings a direct link now uses those, under keys exported from its handshake. They are sealed straight into the socket's buffer, and opened straight out of it.

| µs for a call and its reply, both ends on one processor, five runs | TLS | records |
| --- | --- | --- |
| 4 KiB at depth 1 | 20.3 (19.6–21.6) | 16.9 (15.7–17.2) |
| 4 KiB at depth 32 | 5.9 (5.6–6.4) | 3.6 (3.5–3.8) |
| 12 KiB at depth 32 | 15.1 (13.7–16.7) | 8.9 (7.9–9.0) |

We had meant to open a record in place. But the socket's buffer goes back to a pool whenever a large body has to be waited for, and the sender chooses how much of a record is unread by then.
It could so have had another connection's bytes parsed as its own. Opening into a second buffer is the same one pass.

## After the scheduler and hedges

Those made cached reads 12% dearer than in b302a5a5, nearly all in the gateway. Its collector had risen to 7%, and allocating to 5%.
Two labs of one build differed by up to 8% on the busy Xeon. So each step is given as the share of a profile that it removed.

| step | under | before | after |
| --- | --- | --- | --- |
| Reusing jobs, pieces and their callbacks | Cached 4 KiB reads | 12% of a gateway | Under 1% |
| A table of calls by the low bits of their numbers, for a map | The same | About 3% | Not taken alone |
| Lending a reply's body from its record | The same | Copies, 5.5% | 3.2% |
| Three clock readings fewer | The same | 2.6% | 2.2% |
| No `select` in the outbox, and `send` for a `writev` of one part | Sparse requests | About 1% each | Not taken alone |
| A second miss as a fetch, on one goroutine | 4 KiB reads from disk | 19% of a server | 10% |
| Goroutines that stay, for links and servers | 256 KiB reads | Growing stacks, 4% of a server | 0.1% |

### Why reuse is safe

Cancelling a call does not stop a callback that has begun. We considered a count of references on each piece, and a generation that each callback checks.
The first needs every cancel and hedge to keep it right. The second still lets a late callback read a piece while its next user fills it.

So only the plain case is reused: one attempt, no hedge, and every reply in. All else is garbage, as before, and costs what it did.

### A second miss

A block enters the cache at its second miss. That took two new goroutines, whose stacks alone were 6% of a server. It then still took a thread, since only [io_uring](disk-calls.md) can wait for the cache without one.

But it need not wait: a busy disk ends other reads all the time. So it now looks in the cache after each batch of those.
It takes a thread if no other read is under way, after three looks, or once none has ended for 5 ms.

| deep 4 KiB reads from disk, [by switches](work-for-each-core.md#each-lead-alone) | for each core | in all |
| --- | --- | --- |
| Reusing fetches, their closures and their timers | 1.03 (1.00–1.04) | 1.03 |
| That, and looking while four other reads are under way | 1.09 (1.04–1.10) | 1.06 |
| **That, and looking while any is** | **1.17** (1.12–1.19) | 1.10 |

The 5 ms timer was added afterwards, and is not in these figures. The mean wait fell, and a lone read is as it was.
But a second miss can now end as late as the next other read, or 5 ms late beside a slow sector.
The load rereads volumes of 256 MiB whose cache is emptied, so it has many second misses. One with none gains only the first row.

| not built | why |
| --- | --- |
| A direct read for the answer, and read-ahead for the cache | It reads the disk twice. |
| One thread that waits for a round's misses in turn | A slow sector would hold the others up. |
| Caching only at the third miss | It would suit the benchmark, which empties the cache, and no user. |

### What is left

At depth 32, a gateway made 4.5 sends to servers and 8.4 receives for each write to its client. Each of its rounds wakes most of the servers, so a request's cost is a round's, divided by the requests in it.
Only waiting makes rounds fuller.

Up to half of all receives find nothing, which we put at 2% of a node. A short read shows that the socket is empty, but Go forgets a socket's readiness at the start of each read, so to skip the empty one could lose a wake-up.
Staying inside one read for good would make `Close` wait for a handler.

A 4 KiB write has no hot spot either. Of a server, links are 45%, the journal 12%, the index and held blocks 10%, and the second write 16%.
