# How fast a unit gets its second copy back

[Pacing](cascading-moves.md#pacing) was tuned for moves, which should give way. Applied to a unit on one copy it had four faults.
All were reproduced on a lab with fio. The figures are from three runs each of release dfbefa1 and of the new code, taken alternately on
a 32-core machine whose load average was 27 to 78. Labs were in a tmpfs, except for the sparse and trim rows.

| | before | after |
| --- | --- | --- |
| Resync of 256 MiB over 50 MiB/s, while a client would write 100 MiB/s | not done in 60 s | 19, 19, 16 s |
| Rebuild over 100 MiB/s, idle, MiB/s | 79, 84, 80 | 92, 96, 94 |
| ... another volume reads flat out | 0.2, 0.2, 0.2 | 23, 24, 25 |
| ... another volume writes flat out | 0.7, 0.7, 0.7 | 25, 25, 26 |
| ... another volume has 64 requests of 4 KiB under way | 17, 10, 15 | 38, 37, 38 |
| ... the same with no cap on the link | 89, 31, 63 | 142, 96, 108 |
| Catch-up of 1,000 scattered blocks and one 2 MiB trim | 1,000 MiB, 6 to 8 s | 5 MiB, 2.2 s |
| 100,000 chunks of one block each, chunks a second | 3,800, 3,600, 3,300 | 17,700, 20,600, 19,500 |

What that costs the other volume's client, in MiB/s and p99:

| its load | before | after |
| --- | --- | --- |
| 1 MiB reads | 99; 84 to 86 ms | 75 to 76; 118 to 132 ms |
| 256 KiB writes | 98; 50 to 52 ms | 73 to 75; 59 to 64 ms |
| 4 KiB, 64 under way | 55 to 67; 8 to 12 ms | 47 to 50; 14 to 15 ms |
| the same with no cap | 52 to 68; 10 to 14 ms | 43 to 69; 14 to 33 ms |
| 4 KiB, 500 a second | 2; 5 to 7 ms | 2; 6, 7 and once 21 ms |

The first two "after" rows are from three later runs, for the reason under *Wrong guesses*. The writer in the very first row slows from 100 MiB/s to
about 40 just before the end, and gets 50 once there are two copies.

Moves of units with two copies give way as they did (`causeway bench fleet --parts moves,moves-4k --data 2GiB`):

| | before: bandwidth used; p99 ratio | after |
| --- | --- | --- |
| editors | 79, 31, 82%; 1.7, 63, 1.6 | 78, 79, 78%; 1.5, 1.6, 1.6 |
| 4 KiB | 87, 84, 83%; 0.1, 1.4, 1.3 | 82, 81, 82%; 1.5, 1.3, 1.2 |

The ratios of 63 and 0.1 are most likely stalls of the machine. The first pair of 4 KiB runs had a p99 of 155 and 61 ms with no moves.

## Writers wait for the learner

A write to a chunk that the learner already had was forwarded, until 32 MiB were waiting. After that its chunk became needed again. The backlog also stood in front of
the copy's own pieces, whose window took it for a queue. Now writers wait at 4 MiB, before they take a range, so reads do not wait and the needed chunks only get fewer.
Holding back the acknowledgement instead would have held the range, and so reads and the copy itself. The price is a new way to stall: up to
`stall-after` for a learner whose disk hangs, which is what a secondary may cost too.

A learner's death showed late. Its connection's pings wait behind the backlog, slow pings excuse four times as much silence, and a link pings ever less often while its calls are old.
So writers stood still for up to 400 ms, on top of their turn in the queue. These are simulated runs with eight writers and a link of 16 MiB/s, where the test allows 600 ms:

| writers stop waiting when | longest write, ms | why not |
| --- | --- | --- |
| The connection has been silent for `suspect-after`, less its excuses | 550 in 90 runs, and once 610 | |
| The main connection, which is probed meanwhile, is suspect | 425 in 420 | It was suspect wrongly in 5 runs, and that restarted the resync. |
| The connection has owed a pong for 60 ms, with no excuse | 557 in 540 | The ping could be 200 ms late. |
| **The same, and it is pinged at each tick** | 398 in 540, which is the wait for a living learner | |

Writers now go on within 82 ms of the death. Letting them go when acknowledgements pause was rejected on paper: on a slow enough link, the resync would again never end.

The 60 ms had that same fault, which only a lab showed. At 1 MiB/s its 64 KiB packets come 62 ms apart, so writers were let go in every gap. A rebuild of 16 MiB did not end in 90 s, in two runs of two.
So the silence must also be twice the longest that this learner has come back from. That rebuild now takes 38 to 63 s in six runs, against 32 to 51 s with `suspect-after` and its excuses.
The difference is most likely the backlog from the first wrong guess. The price is that, after one long pause of a learner, its death holds writers for twice that, up to `stall-after`.

## A quarter of a link whose capacity nobody knows

Only the last option was built. The others were rejected on paper.

| option | why not |
| --- | --- |
| A quarter of `copy-rate-server` | It says nothing of the link. At the default it would take all of a 50 MiB/s one. |
| Add a third to the delay that is there without the copy | It needs a pause to measure that, and four senders to one server would each take a quarter. |
| Measure the capacity with trains of pieces | A receiver that reads in batches makes them look fast. |
| **A quarter of the bytes that either server carries** | Chosen. A full link carries its capacity, and all of a server's copies are counted together. |

Bytes say nothing of waits for a processor, so there is also a least window. With 256 KiB, the rebuild beside 4 KiB requests took 52 MiB/s of 100, and left the client 40.
With 128 KiB it took 37 and left 49.

## Sparse data

A profile of the sender had 28% of its time in clearing the holes of a 1 MiB buffer, and the processor two thirds idle. Each chunk waited a round trip for its pieces, and only eight
could wait for the learner's sync. Now only the span of the needed blocks is read, blocks stay packed all the way into the store, chunks overlap, and the limit is 8 MiB or 256 chunks.
With a goroutine for each chunk, 22% of the sender's time went on growing stacks, so the job reuses its own. We could not tell that gain from the noise.
Each side now uses about 60% of a core, and we did not find what sets the rate. In a tmpfs, where the sender's reads all block a thread, two runs gave 9,400 and 6,100.

## Trims

A trim of more than one chunk discarded the list of changed blocks. The obvious fix, to delete the trimmed chunks' entries, leaves the copies different: a write that follows
the trim before it is durable takes the old version as its base, and only its own blocks are sent. So trimmed chunks are kept in a set, and go whole.
`TestATrimAddsOnlyItsOwnChunksToAResync` fails for both the old code and the obvious fix.

## Wrong guesses

The minimum first rose from 128 KiB, which took seconds behind a long queue. Starting it from the window's size cured that. But a window left from an idle link is 8 MiB, and
readers who then began had a p99 of 200, 240 and 120 ms. It now starts from 1 MiB at most.

## Left open

- The share is won in a queue. With 12 gateways that kept 12 MiB of reads queued, a rebuild had 25 MiB/s of 100. With 48 MiB queued it had 14, since the window ends at 8 MiB (one run each; before, 0.1 and 0.0).
  A network that serves each connection equally gives it one connection's share at most.
- A congested switch between two idle servers leaves it 128 KiB for each round trip. A busy sender with a much faster link than the learner's takes more than a quarter of the learner's. Neither was measured.
- Writers could still outrun the move of a unit that has two copies. That has [since been fixed](../bugs/copies/writers-outran-a-copy.md).

## A resync that was still running after three minutes

Seed 11974 failed once at `dc0f76d`, and passed 24 repeats. A secondary was behind a link of 4 MiB/s, under heavy writes, with another server dead. After three minutes its resync
had sent 206 MiB and had 17 MiB left, so the unit was still on one copy. No answer was wrong. We kept no logs of that run, and have not found the cause.
The amount sent suggests that chunks became needed again and again, as when writers outrun a learner.
