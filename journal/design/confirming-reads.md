# Confirming reads

## The problem

A primary that has been replaced, and does not know it, must not answer reads. The first design had it ask the secondary,
in batches. That is two more messages for each read, and batching saved little: 96 requests in flight spread over 24 pairs of
servers and five stages, about one to a batch. The profile of 4 KiB reads was mostly the sending of those messages and the
wake-ups that they caused.

## Options

All three were built. fio over NBD, 6 servers and 3 gateways, 2 s runs in rotation, three rounds, on a 32-core machine that
was also doing other work (load 36 to 72). CPU is that of all nodes.

| who confirms | 4 KiB reads a core | 70/30 zipf a core | reads, p99 | depth 1, p50 | depth 1, p99 |
| --- | --- | --- | --- | --- | --- |
| The primary, in batches | 19,300–20,800 | 9,100–10,500 | 2.0–2.3 ms | 261–289 µs | 449–522 µs |
| Nobody: a 200 ms lease (`f08a0f7`, removed in `339bd56`) | 31,100–35,200 | 11,900–13,400 | 1.3–1.9 ms | 159–206 µs | 309–395 µs |
| **The gateway, beside the read** | 28,100–31,800 | 11,100–13,100 | 1.2–2.2 ms | 155–198 µs | 281–510 µs |

## The choice

The gateway. The question does not have to come from the primary; it only has to be asked after the read began. A busy gateway
is already writing to the secondary's socket, so the question rides in the same packet, and at depth 1 the two round
trips overlap.

Leases are about a tenth cheaper still, and no quicker. They are right only while both monotonic clocks keep running, and
a paused virtual machine's need not. A new primary must also wait a lease out. At 200 ms that hides behind the 350 ms that an
approval takes, so it should not lengthen a stall; this was reasoned, not measured. A tenth was not worth a wrong answer.

## What it costs

- A small read now depends on the gateway's link to the secondary too. After 5 ms of silence there, the gateway sends the read
  again for the primary to confirm, and it does that from the start while the link is known to be bad. So both ways stay in the code.
- A gateway handles two messages for each read. With 400 servers few of them share a packet, so there the work moves from the
  primary to the gateway and does not shrink.
- The two copies do not meet, so the gateway must [compare them](../bugs/copies/primary-put-back-alone.md).
- The primary must still confirm for itself while a sealed copy waits to be counted, since the gateway does not know of that copy.
