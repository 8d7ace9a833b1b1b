# One stream

## The problem

One client that read one unit in requests of 1 MiB got 1.2 to 1.4 GiB a second, and 0.8 to 0.9 through `attach`, while most of 32 cores were idle. The aim was twice that.

## Options

`causeway bench video --rows stream,stream-attach` on a quiet machine with 32 cores, in MiB/s. Each cell is the range of three runs of 2 s, and the variants took turns.

| first series | direct | through `attach` |
| --- | --- | --- |
| b0dc396 | 1,171-1,243 | 731-901 |
| Bodies [sealed outside TLS](sealing.md), and passed on unopened | 1,278-1,382 | 885-996 |
| That, with system calls and AES on separate goroutines (`b826731`, removed in `1daece4`) | 1,249-1,352 | 927-958 |
| With four processors held in each node instead | 1,244-1,398 | 865-1,023 |
| With a second connection instead | 1,909-2,060 | 866-966 |

| second series | direct | through `attach` |
| --- | --- | --- |
| b0dc396 | 1,209-1,358 | 792-934 |
| One connection | 1,366-1,493 | 946-1,022 |
| Three connections | 1,954-2,214 | 941-1,005 |
| One connection, and 4 MiB of buffer on `attach`'s socket | 1,415-1,474 | 1,212-1,373 |
| **Two connections, and that buffer** | **1,979-2,035** | **1,804-2,093** |
| Three, and that buffer | 2,065-2,248 | 2,007-2,219 |
| Four, and that buffer | 1,961-2,302 | 1,999-2,404 |

We expected the pipeline to win, since it needs no second connection to look after. It gained nothing, and with four processors held it cost 11 to 19% for each core on three streams.
Probably each burst then crosses from one core's cache to another's; we did not measure that.

Through `attach` we blamed the gateway's AES, and then the governor. The limit was the Unix socket's 208 KiB of buffer. Linux caps what we ask for at `net.core.wmem_max`,
so a workstation that still has the old default of 208 KiB gets less of this gain.

## The choice

Two connections: 1.6 times b0dc396 directly, and 2.4 times through `attach`. A third adds 6%, and would need a new lane in every part of the link.
So the direct stream misses its aim. More connections and more processors both leave it near 2.2 GiB a second, which points at the one NBD connection, or at its client.

The second connection is the Bulk lane, which a gateway did not use, and so has its own detours. Only large reads take it, because they need no order. It is dialled after
200 ms at 400 MiB a second, and not when a queue builds up: a cut builds a queue too, and must start no handshakes.
With two connections in use, a killed primary stalled a stream for 19 to 48 ms in six trials, against 25 to 70 with one.

## Why it stays near 2.3 GiB a second

The later aim is about 4 GB a second, and **it is missed.** Our first guess was the benchmark's client. One goroutine received and checked every answer, and was the busiest of the whole path.
It now checks beside its reader, and the stream still got 1,998 to 2,191 MiB/s, and 1,993 to 2,144 through `attach`.

Our second was the governor: a gateway and a server each used 1.4 cores, too little for it to add processors. These are three runs of `qemu-img bench` at depth 16, on a quiet EPYC without AVX-512:

| | MiB/s | the client's cores | the gateway's |
| --- | --- | --- | --- |
| As it is | 2,319–2,391 | 0.6 | 1.5–1.7 |
| Spare processors for a fast stream (the commit "Give a node spare processors while it carries a very fast stream", reverted) | 2,090–2,245 | 0.6 | 1.8 |
| Eight processors held | 2,075–2,153 | 0.6 | 1.9 |
| That, and no regard for the client's window | 2,005–2,060 | 0.6 | 1.8–1.9 |
| That, and no cap on segments | 2,057–2,132 | 0.6 | 1.9 |
| Eight processors, and **two clients** on one gateway | **3,523–3,722** | 1.2 | 3.6–3.7 |
| No Causeway: one TCP connection that only sends from memory | 3,282–3,783 | 0.6 | |

So the limit is the one connection to the client, and on this machine even a bare one stays under the aim. We infer that it is the sender's thread, which copies each MiB from another core's cache and runs loopback's TCP.
The next things to try are `MSG_ZEROCOPY` on a real network, since loopback copies anyway, and a client with several connections.

## Passing reads on unopened

Under `attach`, opening and sealing were 46% of a gateway's CPU. It now keeps a large reply's segments as they came, and sends their key on. We did not measure this change alone.

Writes are still opened. A bad segment would show only at the server, and end a link that every client of that gateway shares. Reusing a write's segments for the second copy
had gained 4% in an earlier trial, which was within its noise.

## Small replies

A connection wrote all its waiting replies as one batch, so a small one could wait behind 16 MiB. Large replies now leave about one at a time, and small ones pass them.
Calls keep their order, so a small write still waits behind large ones.
