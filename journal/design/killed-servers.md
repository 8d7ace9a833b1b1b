# A killed or stopped server

**The problem.** A process that has been killed is the commonest death, and the one with the best evidence, since its kernel refuses connections.
Yet it cost clients 150 ms, where a machine that vanished cost 80. An orderly stop cost 143 to 173.

## Why the evidence came late

Linux closes a dying process's sockets last. Until then the port accepts connections, and the process looks as if it were only late. We timed a small
program from `SIGKILL` to the first refused connection, on Linux 7.3:

| the program has | ms |
| --- | --- |
| 50 MB of memory | 3 to 6 |
| ... and two contexts for asynchronous I/O, as a server has | 33 to 94 |
| 2 GB in small pages, and no such context | 201, 283, 285 |

The first wait is for RCU grace periods, and the second is the freeing of pages. Two fifths of the runs in the second row took 1 ms, which we did not explain, and never saw in a server.

| option | result |
| --- | --- |
| Give up asynchronous I/O for io_uring | Not built. It would leave the third row, and containers often forbid it. |
| A process that shares the memory, so that the sockets close first | Not built. It needs assembly, and the store's lock would be free while writes were still in flight. |
| Accept on a thread with descriptors of its own | Not built. Every connection would have to be passed across, and that thread may be the one that frees the memory. |
| A second process that shuts the port at its parent's death signal | 90 of 100 within 5 ms. The other ten took 56 to 103: the signal comes from one thread, which can be that last one. |
| **The same, waiting on a priority-inheritance futex that names the parent** | 150 of 150 within 2 ms. Linux hands those on before it frees anything. |

The price is a second process for each server. It sleeps, and runs only the start of the program. Nothing depends on it: if it is killed, alone or with the server,
that death costs what it used to. It leaves an inherited socket alone, which its owner may want to lend again.

An orderly stop had a cause of our own. The server went on answering pings while it closed its store. It now hangs up first.

## Acting on a refusal

A partner tries the port as soon as an answer is 10 ms overdue, or a gateway says so. If it is refused it asks the leader at once.

A firewall refuses too. We first meant to tell the two apart by the standing connection, which a firewall resets and a dying process does not. But a firewall that
rejects with ICMP, as iptables does by default, leaves that connection open and silent. So the rule is about reach instead. If the leader is refused, it has **every node** connect.
One that is not refused, or has had an answer in the last 10 ms, ends the short cut, and the witnesses go on as before. A firewall that refuses everybody leaves no path to serve anybody by.

What remains is a firewall that refuses all new connections and spares the old. Behind that, a server that is 20 ms late looks dead, where it used to have 50.

## Results

A trace of one kill in a 12-node lab, in ms after the signal:

| step | at first | with the port tried on a hint, and the keepers dialled ahead |
| --- | --- | --- |
| A gateway's ping is overdue | 19 | the same |
| The first survivor is refused, and asks | 25 | the same |
| Every node has been refused | 27 | the same |
| A secondary with no calls of its own asks | 37 | with its hint |
| Longest request | 41, 40 | 30, 30 |

After each approval another 8 to 13 ms went on two TLS handshakes for each survivor. A server's first write alone dialled the two gateways that [keep its receipts](floors-and-receipts.md).

`causeway bench cuts` at b00b87f against eb3fe03, alternately: 12 nodes on three cores, in a tmpfs, 1,200 requests a second with video. Longest request in ms.

| fault | eb3fe03 | b00b87f |
| --- | --- | --- |
| A server killed | 123, 132, 129 | 31, 33, 35 |
| A server stopped | 215, 362, 219 | 28, 51, 29 |
| A rack killed | 183, 140, 171 | 38, 43, 79 |

The row `resets` gave no `down` and no degraded write in five trials, one of each shape. Nor did `full-load`, `heavy-fill` and `starved`, in three each.

**On separate machines a kill still misses the frame.** Among 260 of them it cost 135 and 98 ms, in runs whose worst requests with no fault took 67 and 105. Every node's connection has its price there: a packet cost about 30 µs.
