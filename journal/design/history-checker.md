# Checking hot blocks: reduce first, then search

**Problem.** Porcupine's search is exponential in the number of concurrent
requests, and the histories that matter have the most: during a stall, a skewed
load piles requests on one block.

One block, 20,000 requests, 1 in 30 a zeroing, on a heavily loaded machine:

| requests in flight, about | porcupine on the raw history | reduced, then porcupine |
| --- | --- | --- |
| 4 | 1.2 s | 21 ms |
| 8 | no answer in 3 s | 35 ms |
| 32 | no answer in 3 s | 14 ms |
| 256 | not run | 27 ms |

Every write carries its own number, so a write and its reads collapse to one or
two events (`reduce.go`). With that alone there would be no need for a search.
But zeros repeat, and a failed write has an ordering rule of its own, so the
reduced history still goes to porcupine whenever the obvious order is not legal.
`BenchmarkCheck` takes 2 million requests in 0.2 s spread over many blocks, and
1.3 to 1.5 s on 1 or 16 blocks.

**A failed write is not just a long one.** The usual model gives it a return at
infinity. That allows the very bug we hunt: landing on top of a later
acknowledged write. Ending it when that later write returns is still too kind,
since the two then overlap, and ending it when that write is called is too
strict. So the model's state holds which failed writes are barred.

**What went wrong.** The checker is compared with an exhaustive search written
straight from the definition, on thousands of small random histories with lies
in them. That and the crowded-block test found three faults in the first version:

1. A history is cut into independent segments, and a bar crossed a cut only once
   the barring write had *returned*. If a read had already seen that write, a
   late write behind it was forgiven. The bar now dates from the reduced event.
2. A slow read of zeros could use a failed zeroing before that was sent. Sending
   it is now an event.
3. At 64 requests in flight the search timed out on a correct history: unread
   writes gave it too many orders to try. An unread write that spans another
   write can always hide just before it, so it is now dropped.

The first two would have passed a wrong cluster in silence.

**Left lenient on purpose.** A failed zeroing may land more than once until it is
barred, because one zeroing cannot be told from another. A search that times out
is reported as a violation, "undecided", never as a pass.

**Light mode** keeps no requests: only, for each block, the oldest write that a
new read may return. `TestScripts` shows case by case what it misses.

**A wrong guess about the load.** The first generator used Go's `rand.Zipf`, which
needs an exponent above 1. The loads that we compare with use 0.99, so it now
inverts the power law's integral; a test holds it to about 10% of the exact law.

**Latencies** are counted in DDSketch's sparse store. HdrHistogram takes 27 KB for
1 µs to an hour at two digits, and a run keeps one histogram for every 10 ms of each group.
