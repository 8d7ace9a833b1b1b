# Waiting is not failing

## The problem

A gateway admitted 1 GiB of requests however slow the disks were, and gave each 15 s. In one of four overload runs, 832 healthy requests got EIO.
To have it every time, we slowed the simulated disks to 0.4 s a sync and sent 1,024 writes of 128 KiB: between 368 and 841 failed. On real processes, with servers
throttled to 4 MiB/s, `nbdcopy` of 192 MiB failed after 15 s.

The opposite was wrong too. A connection held 1,024 requests, so of 5,000 with no route, some got their EIO after 45 and 60 s.

## Options

| option | result |
| --- | --- |
| Admit less, by how long requests wait | Not built. The wait moves into the socket, where the gateway cannot time it, and those with no route fail a batch at a time. |
| Stop the clock while the server answers anything | Rejected on paper. A unit with no route on a busy server would never fail. |
| Have a refusal say how long the disk has stood still | Not built. It is exact, but changes the wire for what the gateway can mostly infer. |
| **Queue each unit's reads and writes in the gateway, and stop the clock while that queue moves** | No errors in those tests, with waits of up to 77 s. The 5,000 all fail between 15 and 16 s. |

An answer only sets a flag. The review that already looks at slow requests every 10 ms turns it into a time, so the ordinary path reads no clock and gains one map look-up.
The window of 256 requests or 8 MiB also keeps the backlog out of the servers, whose peak in the `overload` set fell from 643 to 220 MiB.

A queue that moves is not enough where there are many units, since each may get no answer until its turn at the disk. A primary refuses everything soon after a disk stops, so one that
holds a request for seconds is at work. We thought that covered it, but at 0.8 s a sync 80 writes still failed: such a disk looks stopped again and again, and each time its requests are
refused and sent anew. So a primary that is finishing old requests also earns its others some time.

## Overload still took units to one copy

The same test, with syncs slowing to 0.6 s:

| a follower has stopped if | degraded-write approvals in a run with 128 units |
| --- | --- |
| It answers this primary nothing for 1 s | 38 and 46 |
| ... or for up to 3 s, if its gaps have lately been long | 1 to 3, in 8 of 28 runs |
| **... and its disk finishes nothing for anyone else either** | none in 24 runs |

We put the leftovers down to checkpoints. A trace showed gaps of up to 4.7 s in one follower's answers, with the primary's own disk, under a like load, mostly pausing for under 0.8 s: the follower was
going round its other units. We had once rejected asking it, because the question would wait behind the writes on the link. The window keeps that queue short. The answer is five spare bits of a count,
so the follower keeps no state, and older servers, which send zeros, are judged as before.

A disk that goes from 2 ms to over a second of silence in one step still counts as hung. Nothing tells the two apart, so the test slowed its disks over a few seconds. [It takes one step again](../bugs/operators/weakened-tests.md).

[Slow servers](slow-servers.md#the-old-rule) has how these waits have since become comparisons.

## Quiet neighbours

We hoped that the window would also keep a hot volume's frames out of a quiet one's way. At 8 MiB it makes no difference that we could measure. Quiet volumes' p99 beside video writes, in 2 s runs
with everything on 6 cores:

| window | p99 ms | hot volume, MiB/s |
| --- | --- | --- |
| In a tmpfs: none | 53, 91, 88 | 1,090, 764, 808 |
| 8 MiB | 64, 86 | 967, 812 |
| 2 MiB | 36, 35 | 1,022, 974 |
| 1 MiB | 27 | 910 |
| On the disk: 8 MiB | 29, 32 | 674, 661 |
| 2 MiB for writes, for a second after a small request was slow | 31, 35 | 511, 535 |

Narrowing helped only where the processors were the limit. On the disk it cost a fifth of the throughput and gained nothing, so it went. What is left to try is a connection of their own for
small requests, which would double a fleet's 48,000.

## One rule in place of five

Those findings had grown into five exceptions to the deadline, each with its own fraction of it, which nobody could state. They all say that time spent
on serving is not time without a route, so they became one balance. A gateway has at most 256 reads or 8 MiB under way to a unit, and as many writes, and the rest wait there in order.

**A request fails at its deadline only if it has been refused, has waited behind one that failed, or its server is silent. Even then it waits while its unit, or a server that is behind,
has credit. That grows while they serve requests, up to one deadline, and shrinks while they do not.**

An answer counts for as long as its request was held by a peer that was heard from. So one that lay in the network during a cut earns nothing, and a route that
works for an instant earns an instant. A server is behind if an answer took over `stall-after`. Holding a request for four times that counts as serving, since a primary
that had stopped would have refused it.

| simpler still | why not, on paper |
| --- | --- |
| Any answer restarts the deadline | One late answer then gives `EIO` after 22 s, which a test already forbids. |
| Stop the clock while a server holds the request | A primary that parks a request for a second and then refuses it, again and again, would hold it for ever. |
| No credit for the server, only for the unit | That is the rule under which 80 writes failed at 0.8 s a sync. |

At first a second of service earned two at once. One wait of 3.5 s then earned 7 s for all of a server's units, and a unit that was being refused got `EIO` after 22 s, in about 1 run in 30 of one seed.
We let a server's first slow answers only start its count, and that seed still failed 1 run in 75: two slow answers 2 s apart earned 4 s. A unit's own credit had the same fault.
An overload lasts as long as the waits that it causes, and a fault brings only a few seconds of slow answers. So the balance now starts a third of a deadline in debt, and the exception is gone.
It takes 10 s of service to put an `EIO` off by 5 s. The six overload stories failed no request in 8 runs each at 0.6, 0.8 and 1 s a sync, before or after.
The clause about waiting behind a failure came from a test: through `attach`, a request that left the queue at 15 s had never been refused, and failed at 17.

| limit | what happens |
| --- | --- |
| A request has left the queue, and is not answered in `deadline` and 105 s more | `EIO`, however well the others do. One read can hang on a disk that works. |
| A unit with no route has an overloaded primary | Its `EIO` can be that late too. |
| A connection has over 64 MiB or 16,384 requests unanswered | The rest are not read until there is room, and their deadlines start then. |

A gateway that was itself paused gives its requests 3 s more when it resumes. A first write has at least 3 s left once it has claimed the volume.

## The refusal says why

The credits were still a guess, since a primary with slow disks refused requests in the same words as one with no partner. Where disks finished their large writes in bunches, seconds apart, too few answers came to earn any.
So we built the option that we had first put aside. A primary whose copies are in step adds to its refusal how long the slowest has had work and finished none.

**The deadline counts from the last time that the unit was known to be at work.** A second standstill in a row says when that was.
So does a spell for which the primary holds or answers requests without a break: beyond its first 4 s, it puts the deadline off by as long as it has lasted.
The balances for units and for servers are gone, with their debt, and a second form of it all for clients that are leaving.

| | credits | now |
| --- | --- | --- |
| Disks of 2 MiB/s: runs with `EIO` | 56 of 60 | none of 100 |
| Large writes that take 6 s on one disk and 2 s on the other | about 1 in 40 | none of 100 |

We first counted only held requests, and no answers. Overlapping writes then failed at their first hiccup, since each had waited for the last in the gateway, and none at the primary.
We then let one standstill, or 4 s of service, restart the whole deadline. One run of random faults had a request wait for 30 s amid outages, and 50 more of that seed did not.
So its cause is not proved, but copies that meet for a moment between two outages would do that. Both rules are now as strict as above.

The limit of 105 s more still failed writes in 4 runs of 64, where over 120 MiB had left for a port of 1 MiB/s. It is meant for one request that hangs while newer ones pass.
So it now waits for as long as requests that left within 15 s of it are being answered. [Why the windows let so much through](../bugs/overload/one-of-two-servers-returns-behind-a-narrow-port.md) was found later, as was [the rule for queues in the network](allowing-for-queues.md).

The price is that a unit whose disks work and then hang gives `EIO` a whole deadline after that, however long its requests had waited.

## Measured

The `overload` set of `bench wide` offers each gateway 16,000 small requests at once, and then over a GiB of large ones. This is one run of `56209a6` on the EPYC.

| load | served | longest wait | errors | decisions | largest gateway, server so far |
| --- | --- | --- | --- | --- | --- |
| 4 KiB, 70% reads | 139,200 a second | 3.0 s | 0 | 0 | 181, 87 MiB |
| 1 MiB reads | 3,291 MiB/s | 3.1 s | 0 | 0 | 675, 188 MiB |
| 1 MiB writes | 1,324 MiB/s | 4.9 s | 0 | 0 | 811, 189 MiB |
| Video writes | 767 MiB/s | 6.1 s | 0 | 0 | 1,249, 204 MiB |

At `257ccae`, with every server throttled to 4 MiB/s, `nbdcopy` of 192 MiB with `--queue-size` at 64 MiB finishes in 27 s, with no error and no decision.

| limit | what happens |
| --- | --- |
| A disk finishes nothing for `stall-after`, or for three times that if it has been slow | It counts as hung, and its units go to one copy. |
| Quiet volumes share a gateway with an overloaded one | They are served, but slowly: p99 was 153 and 157 ms in two runs of `257ccae` on 6 Xeon cores, against 29 and 32 beside ordinary video writes. |
