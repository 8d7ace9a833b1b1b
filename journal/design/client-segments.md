# Clients' segments are capped

**Problem.** In the fleet's run some clients waited 93 s, while no gateway counted a slow request. One gateway shows the same, with 75 clients at depth 64 behind a port
of 250 Mbit/s, which is 5% below their load. It has a queue of 256 KiB, and packets of up to 60,000 bytes. The likely cause: the nearly full queue refuses
a large segment each time that it is sent again, while small ones pass.

Each run took 100 s, beside the others, on three cores of a busy machine. Only the last round recorded the wait once sent.

| `TCP_MAXSEG` on the listener | most time-outs in a row | longest time-out, s | hung connections | longest wait once sent, s |
| --- | --- | --- | --- | --- |
| None | 8, 8, 7 | 55, 54, 27 | 3, 3, 0 | 57 |
| 8,960, a jumbo frame's | 6, 5, 4 | 14, 7, 3.5 | 0 | 7.4 |
| **1,460**, chosen | 3, 2, 2, 3 | 1.7, 0.9, 0.9, 1.8 | 0 | 3.5, 4.1 |

Earlier trials had left 29 s with BBR, and 15 s with the time-out capped at 1 s.

In the second round all three labs failed 2,700 to 4,100 requests, and their gateways counted waits over 5 s. They shared a disk with other work, which probably stalled. Their logs were not kept. The last round was in a tmpfs.

**The backlog remains.** From when they were due, requests still wait about a minute: the port cannot carry the load.

## What it costs

Nothing on a network without jumbo frames. On loopback, whose segments had 64 KiB, a gateway's CPU µs for each request of `qemu-img bench`, in six alternating runs:

| request | NBD, no cap | NBD | iSCSI |
| --- | --- | --- | --- |
| Read 1 MiB, depth 8 | 480 to 645 | 485 to 610 | 475 to 575 |
| Write 1 MiB, depth 8 | 690 to 1,010 | 825 to 1,075 | 810 to 1,110 |
| Read 4 KiB, depth 32 | 20 to 24 | 18 to 23 | 17 to 20 |
| Write 4 KiB, depth 32 | 18 to 19 | **24 to 25** | 16 to 19 |

By the medians, reading video costs 3% more, and writing it 15%. Both ranges overlap. **QEMU's small NBD writes cost 30% more.** The guess is that Nagle's rule had gathered those that were smaller than a segment; that was not checked.
A real card with jumbo frames was not measured. `attach` has no cap.

Commit 93b883db spared listeners on loopback, and was reverted. It took a gateway's CPU for a 4 KiB write from 23.6 µs (22.8 to 25.5) to 18.9 (17.8 to 20.0), and for 1 MiB from 570 to 550, in six alternating runs on a busy machine.
But every lab listens on loopback, so its figures would have shown a gain that no workstation gets. And a narrow queue on loopback hung clients again: 57 s once sent, against 2.8 s.

`causeway_gateway_clients_backed_off` and `causeway_gateway_client_backoff` now show such waits. They are read from the sockets at each scrape, and see only the gateway's direction.

## A cap of one block

On [separate machines](three-questions-for-many-machines.md), whose tunnels take CPU for each packet, the cap of 1,460 cost an overloaded cluster a fifth of its small requests. Each took three packets.

**The cap is now 4,224 bytes,** which holds one block with its NBD or iSCSI header and a TLS record. The narrow port above ran twice for 60 s, with the three labs side by side on four busy cores, which served only 65 to 80% of the load.

| cap | most time-outs in a row | longest time-out, s | resent packets a second | hung connections |
| --- | --- | --- | --- | --- |
| 1,460 | 1, 2 | 0.4, 0.9 | 1,487, 2,099 | 0 |
| **4,224** | 1, 1 | 0.4, 0.4 | 926, 1,091 | 0 |
| 8,960 | 3, 4 | 1.0, 1.0 | 774, 838 | 0 |

On loopback, a gateway's CPU for one of QEMU's 4 KiB writes went from 75, 65 and 74 µs to 55, 52 and 48, in alternating runs on a busy machine. Its reads stayed at 32 to 35.

That fifth was not measured again, since it takes separate machines. Large requests still take more packets than with no cap, where frames are larger than this.
We also thought of large segments until a connection backs off. But `TCP_MAXSEG` does nothing on an open connection.
