# A dropped copy catches up from the tail

**The problem.** Nothing tells a hiccup from a pause within a frame, so drops must be cheap to undo. Every dropped copy was refilled. It forgot its head, the two disks compared their chunks, and the primary read the differences back. Until that ended the copy was a mixture, which could neither be accepted whole nor take a deputy's log.

**The design.** The primary keeps the changes that a dropped copy may lack, and replays them (`replica/catchup.go`). The copy is a true prefix at every moment.

## What shows a prefix

| test | result |
| --- | --- |
| The head is in the tail | The first prototype. It lost an acknowledged write in 8 runs of 10: a returning copy alone syncs some writes, the primary restarts in the same epoch, and gives their heads to others. Its model took heads to be unique. |
| And `Terms.MayLack` is false | The second prototype. It passes that history, **and still diverges.** `MayLack` excuses any head once the next term is `Unbroken`, since nothing *acknowledged* is lost. A secondary that took both terms' writes says so. If it then leads, it takes the forked copy for a prefix. `testdata/catch-up` has this, and fails with that test. |
| The head, its term and the last salt are a **mark** that the primary has had | Chosen. Each change in the tail has the mark before it. The salt covers a process that is reverted with its memory. |

The copy must also be trusted, and no catch-up crosses an accepted loss or a rollback. A rollback is made of ordinary changes, so crossing one might be safe. It is rare, and we did not try.

Reading the prototype found three more faults:

- It sent no catch-up point, so the copy missed the newest fence, on which a release relies. We send the ordinary one. From there on the learner shares all its code with a refill.
- A trusted follower keeps a change for which it has no space, and clients would have waited for it. One that is catching up refuses.
- The copy called replayed terms `Unbroken`, though writes were acknowledged without it.

The prototype also required the copy before the replay had landed, and sent it on the clients' connection. Ours sends it on the bulk connection, and requires the copy afterwards. That costs one more round trip and sync.

## What is kept

The prototype kept the last 4 MiB of every unit on every copy. That is needless: a copy that is dropped lacks only what was not agreed, and what comes later.

- With two copies only the primary keeps a tail, and frees it once all is agreed. So it holds only writes in flight. Waiting for the next sweep would let a stream over 256 units fill the server's allowance.
- After a drop, each current copy keeps everything, for ten seconds or 1.25 MiB of a unit, and within an eighth of the server's `memory`. A replay is not paced, and sends a block as often as it was written, so beyond that a refill is better. The time is argued, not tuned. The size was first 8 MiB. After an isolation of 5 s at 2,000 requests a second, a server's return then stalled clients for 53, 151, 117, 112 and 105 ms, since all its units' replays came at once. With 1 MiB it took 19, 15, 11, 34 and 18, and ca46262b 17, 53, 25, 74 and 29. Those labs ran side by side on five or six cores each of a busy AMD EPYC. The figures below are from before that change. Pacing replays would let the limit rise again.
- A primary asks only such copies for their marks. A restarted server's thousands of units get no extra call.
- Two current copies do not level each other from tails. The log refuses a secondary of two that asks to lead.

## A primary that wakes

It finds writes waiting, orders them, and so leaves its successor's history. So it first has its sessions confirmed (`replica/waking.go`).

The prototype did that after any 10 ms without a request. At 150 requests a second on a server, a fifth of them follow such a gap, and on an idle one all do. Each would cost a round trip. Instead a server that takes writes has a beat every 10 ms, and counts those that come 10 ms late (`server/pulse.go`). Each unit then asks once after a real pause.
That misses a pause of the network alone, and of a server that has had no write for two seconds. The copy is then refilled, as before.

## Measured

A lab of nine servers ran on three cores of an AMD EPYC, with 500 requests of 4 KiB a second, 80% of them writes. Each run paused five servers in turn for 700 ms. The binaries alternated for four runs each, with at most 0.3% of the time stolen. No answer was wrong. "Back" is the time from the server's waking until the log counts a copy again.

| | ca46262b | catch-up |
| --- | --- | --- |
| Two copies: KiB resent for 40 drops | 1,088, 1,820, 1,632, 2,128 | 1,088, 1,116, 1,068, 980, all replayed |
| Back, median in ms | 101, 98, 99, 92 | 78, 74, 82, 82 |
| Back, worst | 127, 123, 124, 125 | 93, 89, 103, 106 |
| Three copies: KiB resent for about 60 drops | 2,644, 2,352, 2,944, 3,132 | 1,772, 1,768, 1,764, 1,716, all replayed |
| Back, median | 1,739, 1,732, 1,761, 1,743 | 1,771, 1,724, 1,755, 1,748 |
| Three copies, six hiccups of 70 ms: KiB resent / drops | 12/14, 204/40, 84/20, 96/42 | 4/11, 148/33, 52/17, 196/26 (15% stolen) |
| KiB in all tails, 500 ms into a pause | | 210 to 235 with two copies, about 1,000 with three |

**The gain is smaller than we guessed.** The prototype reported 4,140 KiB falling to 196, but a refill already sends only the changed blocks, except from a copy that has forked. These hiccups showed no clear gain, and the time until a copy was back was mostly other waits.

**Each part alone,** with three copies, in three runs with 0 to 29% stolen:

| | KiB resent | of those, refilled |
| --- | --- | --- |
| Neither | 3,356, 2,744, 2,840 | all |
| Catch-up | 2,296, 2,916, 2,676 | 1,020, 1,592, 1,452 |
| And the waking primary's question | 1,900, 1,788, 1,724 | 72, 68, 0 |

So nearly all the bytes are saved by that question. Two runs of three copies had a longest wait of 259 and 322 ms, against at most 151 for ca46262b. We suspected the question, but the parent commit had one of 305 ms on quiet cores.

**With [quick drops](quick-drops.md),** one build of three copies ran with and without both parts, alternately, with at most 1.5% stolen:

| | without | with |
| --- | --- | --- |
| Six hiccups of 70 ms: KiB resent for 40 to 59 drops | 432, 1,088, 392 | 136, 132, 176 |
| Back, median/worst in ms | 21/35, 24/37, 25/148 | 27/34, 19/32, 31/64 |
| Longest wait | 42, 34, 80 | 61, 37, 55 |
| Four pauses of 700 ms: KiB resent for 48 to 55 drops | 1,808, 2,328, 2,300 | 1,420, 1,304, 1,432 |
| Back, median | 1,816, 1,789, 1,771 | 1,769, 1,726, 1,779 |
| Longest wait | 41, 49, 41 | 59, 38, 65 |

So at this load a catch-up saves bytes, and no time. The longest wait was higher with it in four pairs of six. The waking primary's question may be the cause, but the runs are too few to say.

We had blamed the hold-offs for the 1.8 s after a pause, and it outlasted them. By reading, the pause brings a `down` verdict, and no third copy was counted while that stood. [That rule has gone.](quick-drops.md#faults-together)

**Cost.** A write to two copies took 887, 1,358 and 1,377 ns in the pure core, against 1,100, 860 and 1,167 before, with no allocation. That is at most 0.5 µs, beside about 130 µs of the servers' time. `bench io` on a busy machine could not show it:

| writes for each server core, in three runs | ca46262b | parent commit | with tails |
| --- | --- | --- | --- |
| 4 KiB | 9,074, 7,248, 8,098 | 6,505, 7,008, 9,838 | 6,113, 7,804, 7,288 |
| 1 MiB | 578, 549, 601 | 578, 504, 593 | 502, 549, 561 |
