# Lending pages to a socket

## The problem

Once [the cipher was cheap](a-cheaper-cipher.md), sending was 40% of a reading server. More than half of that was Linux allocating pages, clearing them and copying into them.
`MSG_ZEROCOPY` avoids that, and says when a page is free again. But loopback copies for it, and so did the tunnels between our separate machines: 2,558 sends of 2,558.
So we have never seen it gain, and [it stays out](large-requests-and-their-floor.md#sending-with-no-copy).

`splice` lends pages on any network, and never says when it has done with them. The design is all about that.

## When may a page be used again?

| rule | why not |
| --- | --- |
| Once TCP has acknowledged it | A peer on the same machine acknowledges bytes that are still in our pages. |
| That, but only if the peer's greeting names another kernel | A proxy on this machine does the same, and every connection through it would break. |
| Once a frame that the peer sends anyway says so | An idle pair would keep its pages. A server has 120 gateways. |
| **The same, and the peer sends that frame by itself after 20 ms** | Chosen. A write's reply and a stream's next call carry it for nothing. |

Even that word is no proof. TCP may have queued a second copy of a packet, which leaves after the peer has read the first.
So nothing rests on it: lent pages only ever hold sealed bytes. That rules out the fastest row below, whose pages would next hold another read's plain text.

## Options

One lab on four busy Zen 3 cores changed switches every 200 ms. These are ratios of work for each core: medians of 16 or 20 rounds, and the worst.

| how | 1 MiB reads | 256 KiB reads | 1 MiB writes |
| --- | --- | --- | --- |
| Sealing in the disk's buffer, and lending that (unsafe) | 1.12 (0.46) | 1.06 (0.94) | |
| `sendfile` from a file in memory (`6d96780b`) | 1.04 (0.93), 1.00 (0.27) | 1.00 (0.90), 0.97 (0.81) | 0.98 (0.72), 1.01 (0.90) |
| `vmsplice` of huge pages, through a pipe of 64 KiB | 1.02 (0.82) | 1.02 (0.91) | 1.00 (0.53) |
| **The same, through one of 512 KiB or more** | **1.08** (0.80), **1.07** (0.81) | **1.08** (0.95), **1.03** (0.92) | **1.08** (0.91), **1.04** (0.80) |
| That, sealing with stores that pass the cache by | 1.09 (0.95) | 1.06 (0.92) | 1.12 (0.95) |

We built `sendfile` first, since it is one call and needs no pipe. But Linux looks each 4 KiB page of the file up, which took as long as the copy had. It refused our request for huge pages there, perhaps for their alignment.
The last row would be a second kernel for a gain within the noise.

Sealing takes twice as long into lent pages as into the socket's one buffer, since they have left the cache by the time that they come back.

## What it costs

- **Memory.** A node has up to 32 MiB of such pages, and a server at most a sixteenth of `memory`, which its heap gives up. Linux had as much in its sockets before.
- **A message, where a pair has little traffic.** At 200 reads a second in all, the ratios were 1.06 (0.83) at 1 MiB and 1.00 (0.71) at 256 KiB. Shorter bodies are copied.
- **Nothing in a fault but the gain.** A peer that is cut off keeps at most half of the pages until its connection ends. With none left, a body is copied as before.
  So it is where a sandbox forbids `vmsplice`.
- A closed connection's pages are used again at once. A gateway on the same machine that still reads it may then pass a changed body on, and that workstation must connect again.

## Under `attach`

A gateway passes those reads on [still sealed](one-stream.md#passing-reads-on-unopened). They now arrive in pages that can be lent, so it copies each byte once and not twice. `attach` lends its writes as a node does.

| through `attach` | a gateway's µs, before | after | all processes' work for each core, `attach` included |
| --- | --- | --- | --- |
| 1 MiB reads | 713 | 523 | 1.08 (0.96) |
| 256 KiB reads | 228 | 197 | 1.07 (0.66) |
| 1 MiB writes, with no loans anywhere before | 910 | 856 | 1.08 (0.98) |

A reply keeps its pages while it waits for its workstation. So with more than 32 MiB under way, as behind many slow ports, the rest is copied as before. A larger pool would be memory that never shrinks.
A workstation that lies about what it has read may be sent others' sealed bytes, without their keys.

## Clients

Lending replies to NBD clients gave another 1.10 (1.02) at 1 MiB, and 1.04 at 256 KiB, with pages reused on a guess. It cannot be built: those bytes are plain, and NBD has no word that they were read.
