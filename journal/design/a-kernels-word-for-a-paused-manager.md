# A kernel's word for a paused manager

## The problem

A pause of all managers may stall a write for 42 ms, but its receipt must reach them. So a server [sent the receipt and went on](gateways-make-the-rounds.md#going-on-without-the-managers), if most managers' machines accepted a connection.
Machines behind a lossy link accept connections too. The receipt was then still unsent as the power failed, and two old disks served old data, where ca46262b waits for 200 ms.

## The rule

A tell outwaits 200 ms, or 1 s on an only copy, unless most managers have answered its post or their kernels have acknowledged it. The server looks at `SIOCOUTQ` every millisecond (`link/delivery.go`).
So no guess about the kind of fault is left. The dial now only decides whether to seek a detour.

A manager that has just started refuses receipts, though its kernel acknowledges them. So each server sends each new process of a manager one empty round, and believes only the kernel of a process that has answered it.
For up to a second after that, a second outage costs the whole 200 ms.

## Making a kernel acknowledge

This option had been rejected, since Linux holds an acknowledgement back for 40 ms. On bare sockets a receiver stopped reading, one call came, and 20 ms later 30 posts of 150 bytes, each after the last was acknowledged. The kernel had 250 ticks a second.

| the receiver | the first post, ms | later ones |
| --- | --- | --- |
| As it is | 10 | About twelve at once, and then 43 to 48 each |
| `TCP_DELACK_MAX_US` of 5 ms. **Built,** on managers' sockets only | 0 | None to fifteen at once, and then 10 to 20 |
| The same, of 11 ms | 0 | None to ten at once, and then 14 to 23 |

The first post is the one that matters, since its write has already waited 30 ms. Kernels before 6.15 refuse the option. By the first row a pause then costs about 50 ms, and at worst 80. No such kernel was tried.

| not built | why |
| --- | --- |
| Pad a post beyond the receiver's estimate of a segment | Padded probes raise that estimate, to 64 KiB on loopback. The receiver's window must not shrink either. |
| A fresh connection, which acknowledges at once | A paused process finishes no handshake of TLS. |
| A connection that carries no replies | By the first row, it acknowledges only about twelve posts at once. |
| A high `SO_RCVLOWAT` | The manager's reader would no longer be woken. |
| No posts | Every pause of all managers would stall writes for 217 ms, as their death does. |
| Have a starting manager keep what it refuses | It needs a bounded store, and a retry that comes before any later ask. |

## What it closed

An independent tester's histories were played at both levels, with three more faults and with only copies: 560 in all, once each.
Each has a fault of the managers, a write, a power cut of all other nodes, and old disks. The faults were loss, two delays, pauses of two and of three, a cut, a pause with a cut, a pause with loss, a kill and a power cut. They lasted from 60 ms to 5 s.
**Level 7 gave old data in 109, and level 8 in 60. In none did level 8 alone.** Loss is random, so its histories were also repeated:

| runs with old data, as half of the packets are lost | level 7 | level 8 |
| --- | --- | --- |
| 32 histories, six times each | 26 of 192 | 11, and more than level 7 in no history |
| The write comes 100 ms into the loss | 5 of 40 | 1 |
| 300 ms into it | 27 of 40 | 17 |

**A wrong guess.** The story that had stood for this bug wrote 300 ms into the loss. That is the last row, where both levels have mostly stopped waiting, so it showed the old limit as much as the new fault.
Its successor writes earlier, and allows old data only once the loss has lasted 200 ms. It fails on the old code in nine runs of ten. Two more stories fail there in every run.

## What it costs

A lab on 32 EPYC cores with Linux 6.18 had 2,100 requests a second, and each fault lasted 500 ms. The builds took turns three times. These are the longest waits in ms, and every answer was right.

| | stolen, s | no fault | the leader pauses | all pause: writes | reads | all are killed |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 0.1 | 7 | 6 | 41, 34, 34 | 10, 4, 5 | 216 |
| | 41 | 7 | 7 | 34, 44, 169 | 4, 32, 162 | 284 |
| | 40 | 112 | 19 | 72, 34, 35 | 31, 13, 9 | 221 |
| After | 0.1 | 8 | 7 | 36, 35, 36 | 16, 14, 15 | 217 |
| | 63 | 23 | 109 | 50, 42, 67 | 26, 31, 36 | 238 |
| | 1 | 8 | 11 | 35, 35, 35 | 16, 14, 16 | 218 |

The longest write is 1 or 2 ms longer. Other requests that tell in those 200 ms now take up to 16 ms.

## A reset threw the kernel's word away

A later reading of this rule asked whether a manager really reads what its kernel has kept. It did not, if the server's machine had reset the connection during the pause: [the manager's first failed write closed the socket](../bugs/links/a-reset-threw-kept-receipts-away.md).

## Looking sooner

Since a write takes two syncs in a row, `TestPausedManagersCostUnderAFrame` failed in 11 to 16 of 60 schedules, at 10,000 writes a second through `attach`. It took up to 46 ms.
The backlog of the first 30 ms is worked off a window at a time, and each window waited a whole millisecond for the look at its post.

| change | schedules that fail, of 60 |
| --- | --- |
| **A new post is looked at every 250 µs.** Built | 5, by up to 2 ms |
| Every 100 µs | 3 |
| The server's patience is 15 ms, and not 20 | 41. With the quicker looks, 13 |

We expected the shorter patience to win 5 ms. It did for the first window, but the later ones then ended later. We did not trace why.

**A patience of 10 ms** did end it: the longest request took 33 to 37 ms in ten schedules. As a constant, that would have had servers do without managers that are steadily 10 to 20 ms away.
So it holds only while the last round took under 5 ms, and the managers are prompt again at 20 ms as before. In the 10 ms between, a write still waits for its post and a read for the gateways.
The price is that a hiccup of 10 to 20 ms now starts one such outage, with its posts and its poll. [The bug's page](../bugs/overload/paused-managers-cost-more-than-a-frame.md) has the test's figures.
