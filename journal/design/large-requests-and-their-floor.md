# Large requests, and their floor

## The problem

Beside ca46262b, a core did 1.16 times as much on 1 MiB reads from disk, where the aim was 1.6, and 1.06 on writes, where it was 1.35.
[Keys from the processor](keys-from-the-processor.md) gained 1.12 and 1.06. This page has the other things that we tried. **Both aims are missed, and the rest of the way is sending with no copy.**
[A later look](where-a-video-reads-time-goes.md) found that this page's floor was too high.

Unless it says otherwise, a figure is from one lab on four busy EPYC cores, which changed switches every 200 ms under steady load.
Ratios are work for each core: the median of 12 or 16 rounds, and the worst. Switches that did nothing gave 0.93 to 1.03.

## Where a MiB's read goes

These are µs, from `perf`, at about 1,950 in all. The kernel clears each page that it allocates (`init_on_alloc`, which Debian and Ubuntu set).

| step | server | gateway |
| --- | --- | --- |
| Submitting to the disk, and the checksum | 130 | |
| The cipher | 195 | 160 |
| Receiving | | 145 |
| Sending: allocating and clearing pages | 175 | 130 |
| Sending: the copy | 45 | 195 |
| Sending: TCP, with loopback's receiving side | 190 | 150 |
| **The floor of this design** | **735** | **780** |
| The request, its confirmation, wake-ups and our own code | 310 | 115 |

So reads are within 1.3 times of the floor, and even the floor itself would only just reach the aim. No function of ours outside the table takes 2%.

A write's floor is two such hops, a third receive, four passes of the cipher, two checksums and two disks: about 2,560 of its 3,700.
The managers take 365 of the rest, since a round that one large write makes alone wakes three processes.

## What was built

A gateway passed a read on to `attach` [unopened](one-stream.md#passing-reads-on-unopened), but copied it out of one socket's buffer and into the other's. That was 22% of the gateway.
Now `readv` puts the segments and their tags where they are kept, and `writev` takes them from there. What a full socket refuses is copied as before, so no new code waits.

| a gateway's work for each core | 1 MiB | 256 KiB |
| --- | --- | --- |
| No copy on the way in | 1.05 (0.89) | 1.01 (0.93) |
| None on the way out | 1.04 (0.89) | 1.05 (0.89) |
| Neither | **1.08** (0.88) | **1.13** (0.87) |

We had expected 1.28. But the copies had also brought the data into the cache, and the kernel's copies now wait for memory instead.

`attach` itself takes 690 µs to read a MiB: 21% receiving, 25% the cipher and 38% sending on its Unix socket. It takes 950 to write one, and 20 for a read of 4 KiB. We found nothing of our own to remove.

## What was not

| lead | 1 MiB reads | 256 KiB reads | why not |
| --- | --- | --- | --- |
| Sealing in the disk's buffer, and sending from there | 1.01 (0.84) | 0.99 (0.91) | It saves no pass: sealing was already the copy into the socket's buffer, which stays in the cache. |
| Touching a reply in order before the kernel copies it (a gateway alone) | 0.98 (0.80) | | The wait for memory only moves. In slices of 128 KiB it gave 0.93. |
| Writing to clients 256 KiB at a time (a gateway alone) | 1.02 (0.87) | | Noise |
| Sealing 256 KiB with no goroutine of its own | | 0.99 (0.63) | Nothing |
| The gateway confirms large reads too, from the start | 1.06 (0.88) | 1.00 (0.92) | It changes the wire and the hedges, for little. |
| No confirmation at all, as a bound | 1.05 (0.94) | 1.10 (0.83) | Unsafe |

Large writes that wait up to 2 ms to share a round, from a depth of 4, gave 0.99 at 1 MiB and 1.05 at 256 KiB. They come too far apart.

## Sending with no copy

Loopback copies for `MSG_ZEROCOPY`, so `vmsplice` stood in for it. That guesses when pages are free, and has none of the notices' cost, so these are bounds.

| no copy | 1 MiB reads | 256 KiB reads | 1 MiB writes |
| --- | --- | --- | --- |
| Between nodes | 1.07 (0.22) | 1.04 (0.92) | 1.03 (0.24) |
| To clients | **1.19** (0.95) | 1.07 (0.97) | |
| Both | **1.27** (0.12) | 1.12 (0.90) | |

We did not trace the very bad rounds between nodes. A wrong guess there breaks a connection, and the first round also allocates its buffers.

`a9ae5fbc` (to clients) and `7a2ee650` (between nodes) have the real thing, and `8df03150` reverts both. **On our separate machines Linux copied every send too,** so they wait for a real card.
Their metrics `causeway_link_zero_copy_sends_total` and `_copied_total` show whether a card takes part. They leave out TLS and reads that are passed on to `attach`.
A socket stops lending once Linux says that it has copied. Made to go on over loopback, they gave 0.85 for reads and 0.84 for writes, and fio and `bench load` found every answer right.

Three things in them were not obvious:

- A notice raises `EPOLLERR`. If the socket is full and has nothing to read, Go then refuses to read it until the next event. The test meets that case.
- `poll` reports the same error, which a gateway took for a client that had left.
- A closed socket goes on sending, and gives no more notices. So a buffer that is still lent gets new pages before it is used again.

Two ways with no notices would work on loopback too. We built neither.

| way | why not |
| --- | --- |
| `sendfile`, with a buffer reused once TCP has acknowledged it | A peer on the same machine acknowledges before it reads. And a client that acknowledged early on purpose could be sent another's data. Between nodes, a new frame could say what was read, for at most 1.07. |
| `vmsplice` of pages that are never used again | New pages must be cleared, so only the copy is saved. Finding a huge page can stall, and a sleeping client would pin memory that nobody counts. |

## A shorter path for small reads

The prototype sent a 4 KiB read from the client's socket straight to a link, and from there straight to the store.

| | 4 KiB reads | the skewed 70/30 mix |
| --- | --- | --- |
| No confirmation | 1.14 (0.94) | 1.11 (0.94) |
| Nor any turn, deadline, hedge, retry, range lock or metric | 1.48 (1.14) | 1.25 (0.97) |

So the path alone is worth at most 1.3, and 1.13 in the mix. We built none of it. An informed reader still needs its confirmation, since it may have been displaced unawares.
And all that is skipped is what keeps stalls short. A read that left them out until it was late would be a second state machine.

Nor is there a hot spot to mend. The kernel is 50% of a gateway and 56% of a server. The cipher is 5% of each, and no other function takes 2%.

## Where it ended

`bb714b6b` and ca46262b took turns on 32 EPYC cores without AVX-512, in runs of 2 s of `bench video --size 256MiB --against`. The host stole 7, 35 and 12 s in the three runs of a minute.
The mix is from each build's own `bench io`, in runs that lost over 140 s each, so it says little.

| for each core | ratio in each run | aim |
| --- | --- | --- |
| 1 MiB reads from disk | **1.18, 1.31, 1.23** | 1.6 |
| 256 KiB reads from disk | **1.45**, 1.51, 1.73 | 1.5 |
| 1 MiB writes | **1.14, 1.13, 1.02** | 1.35 |
| The skewed mix | **1.58, 1.65, 1.24** | 2.2 |
| 1 MiB reads with TLS | 1.60, 1.57, 1.62 | |
| 1 MiB writes with TLS | 1.15, 1.22, 1.20 | |

TLS now costs all nodes together 1.05 to 1.28 times for reads, where it cost 1.39 to 1.73.
One stream carried **1,896, 1,711 and 1,873 MiB/s**, against 1,929, 1,622 and 1,799, where the aim is 3 GB/s. Its limit is still [the one thread that writes the client's socket](one-stream.md#why-it-stays-near-23-gib-a-second).

Stalls were timed in the runs that lost most, with the new keys and `readv` turned on and off. Of 12 pairs, over a cut link, a killed server and a killed or paused gateway, 9 were shorter with them.
The other three were 3 to 4 ms longer. But stalls reached 284 ms with them and 1,798 without, so only a large loss would have shown.

### Beside Vitastor 3.2.3

These are µs of all nodes for each request, from fio on four cores of a busy EPYC, with three volumes of 128 MiB. They are medians of five rounds of 3 s, in random order.
Vitastor had two copies, synced writes, CRC-32C, 256 KiB objects, AES-GCM by OpenSSL 3.6 and no zero-copy sends. Its NBD server was changed to take a TCP socket.

| load | Vitastor | `6a1f77e4` | ratio, and its range | aim | ca46262b's ratio |
| --- | --- | --- | --- | --- | --- |
| 1 MiB reads | 2,014 | 1,659 | **1.26** (1.16–1.31) | 1.4 | 1.05 |
| 256 KiB reads | 606 | 637 | **1.01** (0.76–1.07) | 1.2 | 0.70 |
| 1 MiB writes | 4,769 | 3,911 | 1.26 (1.18–1.35) | 1.15 | 1.08 |
| The skewed mix | 134 | 200 | **0.63** (0.56–0.71) | 1 | 0.44 |

In the mix the managers take 12 to 20% of our CPU, and Vitastor has nothing like their rounds.

Our first runs gave 0.48 for 4 KiB reads, and the next 0.62. fio never disconnects cleanly, so it had stayed the volume's owner. A returning owner that only reads seems to count as a viewer, and to make both rounds.
The volumes are now released before each run.
