# TLS for clients

## The problem

A gateway with TLS cost 1.85 times one without, for reads of 1 MiB. The deployment guide uses TLS, and no published figure did.
`crypto/tls` makes one system call for each record of 16 KiB, and tells Go's scheduler of each. Every call also became its own packet and its own wake-up of the client.

## Options

| option | what it showed |
| --- | --- |
| The kernel's TLS | Not built. Our kernel has `CONFIG_TLS` unset, so we could not have timed it. Go also has no supported way to hand a connection's keys over, and key updates and alerts would become our code. |
| Our own records, with the vector cipher | A prototype took a gateway from 1,608 µs a MiB to 1,121, or 1.43 times. It was rejected, since it would be a second TLS to keep safe. |
| **A buffer beneath `crypto/tls`** | Chosen. It gains as much as that prototype, so the calls were the cost, and not the cipher. |

## Each change alone

These are a gateway's µs for each request. One lab on four busy EPYC cores changed switches every 200 ms under steady load. Ratios are the median of 12 rounds, and the worst.

| change | load | before | after | ratio |
| --- | --- | --- | --- | --- |
| Records leave 128 KiB at a time | 1 MiB reads | 1,861 | 1,285 | **1.51** (1.18) |
| 64 KiB; 256 KiB; 512 KiB | The same | 1,861 | 1,393; 1,350; 1,293 | 1.39; 1.47; 1.48 |
| Records arrive 128 KiB at a time | 1 MiB writes | 2,030 | 1,938 | **1.10** (0.91) |
| One at a time, without telling the scheduler | The same | 2,030 | 2,002 | 1.05 (0.83) |
| Both ways | 4 KiB reads | 52 | 39 | **1.37** (1.22) |
| Both ways | 4 KiB writes | 95 | 73 | **1.32** (1.11) |

Without TLS the same gateway took 755 to 895 µs for a MiB's read, so TLS now costs about 1.5 times.
Most of that is Go's AES-GCM, at 270 µs a MiB, and two copies. `crypto/tls` accepts no other cipher.

## What it costs

A connection borrows up to 128 KiB while it sends, and as much while it has unread records. A plain socket's reader does the same. An idle one holds neither.
With 100 greedy readers of 1 MiB, a gateway peaked at 116 MiB against 92, and served 1,265 a second against 934. QEMU and `nbdcopy` carried 299 MB through it unchanged.

`causeway bench video` has three rows with TLS.
