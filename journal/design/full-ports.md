# A server behind a full port

## The problem

One server's port is throttled far below its load. Two things went wrong, and both came from the same queue: TCP keeps megabytes in it, which is seconds at such a rate, and all that the server says or hears waits there.

| at `eb3fe03` | |
| --- | --- |
| Throttled to 10 MiB/s | Clients stalled for 1,698 ms in the median and 4,757 at worst. That was the worst row of the stall table. |
| Throttled to 4 MiB/s or less | The server was marked `down` in 8 labs of 11. b0dc396 did that in none of 4. |
| Throttled to 1 MiB/s | It got no `slow` verdict, in 2 of 2. |

[The server found its own link slow](slow-servers.md#links) after 0.55 s. The rest of the stall was its question to the witnesses, their answers and its word to the partners, each through the queue.
The swap and the resync played no part.

## Who can say that it is slow

| option | result |
| --- | --- |
| A priority for the server's own messages | Not built. The queue may be in a switch that honours none. |
| The server limits its bytes in flight | Not built. The first burst fills the queue before anything is known, and others fill the way in. |
| A partner judges by its own round trips | Rejected before: a busy link then looks slow, and only the server knew how much its link carried. |
| **The leader asks every node how much the port carries** | Chosen. The server's total is the sum of everybody else's shares, and no message crosses the full port. |

It starts from a witness round that acquits, which a growing queue causes within about 60 ms. The leader then opens bare connections to the server, since a kernel accepts those however late its process is. If two in a row take
over 25 ms, every node reads its kernel's counters for 0.1 s. Three other servers must then carry ten times the sum. A typical timeline at 10 MiB/s, in ms after the throttle:

| first acquittal | metered | trial passed | finding | approvals | longest request |
| --- | --- | --- | --- | --- | --- |
| 57 | 211 | 255 | 307 | 342 | 332 |

The finding waits until the port has been late for 0.25 s, so that a hiccup can end first. Each other condition answers one way of being wrong:

| a healthy server could look slow because | so |
| --- | --- |
| The leader is cut from it, or is late itself. | Every node with traffic tries a connection too. One that is quick clears the server. |
| The node that keeps it busy is late with its count. | The count must be complete. |
| A full port also carries repeats, which no receiver counts. | The witnesses must carry at least 20 MiB/s, however little was counted. |
| It is deaf, and sends only pings. | Under 32 KiB is no evidence. |
| Every port is full. | The witnesses fail. The fleet makes at most two comparisons a second. |

The server's own check stays, for a port that is long or lossy, or that queues each connection apart. Its question and its word now go on the second lane, which has no backlog of writes.

At 1 MiB/s the queue took 10 s to drain, and meanwhile the classifier gave the server a `server` verdict. So the leader tells the classifier of its finding until the server has answered. Our first version merely
forgot that server's cuts each round. When the generator drew such servers, a clear fault elsewhere took 9.5 s to be named instead of 3: the classifier was waiting for those cuts to settle. The server is now left out of the matrix, as a dead one is.

## Dead, deaf or choked

We logged each node's TCP counters at every false `down`. There were three kinds.

| what happened | now |
| --- | --- |
| A server that had shown life behind a queue needed 750 ms of missed probes, but still only 50 ms of silence. The round asked again and again, so the first such gap convicted it. | It needs 750 ms with no packet at any node. |
| Its rounds had all ended in acquittal at once, so nobody remembered the queue. | Metering the port does. |
| The queue was on the way in. At 1 MiB/s a packet of 64 KiB reached the server every 62 ms, while its own pings came out freely. That is just what a deaf server looks like. | A machine that still sends gets 80 ms more, in which it must acknowledge nothing. |

For the last we first used the acknowledgements that a link samples while it waits for a pong. That left 2 false verdicts in 10 labs at 1 MiB/s, since the packets in the queue often belonged to links that were not waiting.
The kernel's totals for all connections, compared between two recalls, miss none.

**The price is paid by a deaf server's clients,** who wait 80 ms longer. We chose that because a false verdict outranks a stall.

## Loss on every route

A server that lost 30% of its packets stalled its clients for 1.1 to 1.5 s, again and again. No detour helps, and small echoes get through quickly enough to clear the link. Such a link is not full either, so what it carries says nothing of what it could.
The server now fills it with a burst, and compares that. The doubt first came from the link's own finding that every detour had failed, which one lab in five never reached. It now comes from the kernel's counts of losses with each node.
At 10% loss the burst stays within the allowance, stalls are about 100 ms, and the `server` verdict empties the server without leaving any unit on one copy.

## Results

`causeway bench cuts` at `b00b87f`: 12 nodes on three cores, in a tmpfs, 1,200 requests a second with video. The first row's builds alternated, and its faults lasted 15 s. The next three lasted 4 s, and the nodes logged at the debug level.

| one server's port | trials | longest request, ms | named `slow` after | false `down` |
| --- | --- | --- | --- | --- |
| 10 MiB/s | 3 | 347, 348, 377; `eb3fe03` 303, 891, 1,140 | 2.4 s | none; `eb3fe03` in its quickest trial |
| 4 MiB/s | 6 | 320 to 386 | 2.4 to 3.7 s | none |
| 1 MiB/s | 6 | 328 to 481 | 2.4 to 2.5 s | none |
| 10, 4 or 1 MiB/s, one way only | 12 | 142 to 458 | 2.4 to 3.9 s, in 10 | 1 |
| 25 MiB/s, in earlier builds | 2 | 298, 317 | within the fault | none |
| 50 MiB/s, in earlier builds | 3 | 155 to 196 | never | none |
| 30% loss on every route, in an earlier build | 6 | 977 to 1,777 | 3.1 to 3.5 s | none |

In the first row, p99 from the verdict on was 0.7 to 1.4 times that before the fault. A deaf server cost 99, 154 and 163 ms, against about 80.

The false `down` was at 1 MiB/s on the way in: no packet at all came from the server for 52 ms. The other trial without a name was at 10 MiB/s on the way in, where no request waited for over 275 ms.

A full load, a fill and starved processors gave no verdict and no degraded write, and the last two gave none at 40 × 12 either. Nor did throttling every server to 20 MiB/s.

## Wrong guesses

- Half of the first examinations ended early for no reason. A dial's time-out can fire just before its context's, and we took that for a refusal.
- The trial was 64 echoes in turn within 0.1 s. On separate machines a round trip took 2 ms, so nobody could have passed. Four are now under way at once.
- On separate machines with one core each, a port throttled to just under its load was still dropped only after 7.3 s. We could not repeat that in a lab, with the same short queue. The likely cause was that witnesses echoed
  their bytes, and so had to do twenty times the work. They now only send them.
- A deaf server's small calls counted as large ones if they came in two reads, which in the simulation they all do. Some runs then took it for a full port, and stalled for 1.2 s.
- One story passed by luck. A server that could not hear the managers was marked `down` only because a witness had pinged it, and without that it was made the only copy. The leader's test of whether a server hears it had counted half of a call as an answer.

## Left open

- A port that passes less than one packet in 50 ms looks dead from its first moment. Nothing tells the two apart without making every death that much slower.
- A server that goes deaf within 3 s of having a full port is only dropped after `stall-after`.
- A new leader does not know of the last one's finding, and may mark the server `down` until its queue has drained.
- With every server throttled to 4 MiB/s under a closed loop, requests waited for 10 s, and two units lost a copy after 8 s without progress.
- The simulated network loses no packets, so the lossy server has only its row in the stall table.
