# Hot blocks

## The problem

With syncs of 70 ms on a noisy disk, requests took 1,500 ms, and the slowest were in each volume's hottest unit. A write that was queued behind another stayed blocked until that one was
*acknowledged*, although one that arrived later could follow it at once. Reads between them did the same. So once a queue had formed, it moved by one write for each sync.

## Options

A prototype was measured with 30 ms added to every sync, and 3,000 small requests a second on volumes of 24 MiB.

| option | longest stall, ms | served |
| --- | --- | --- |
| As it was | 2,506, 2,703, 2,738 | 57 to 60% |
| A read shares the place of an earlier one that still waits | No gain by itself: 5,335 to 5,476 against 5,333 to 5,474, at twice the load | |
| **That, and queued writes follow one that has been ordered** | 121, 122, 119 | all |
| A read passes every write that still waits | Rejected on paper: reads that keep coming would hold a write back for ever. | |
| Serve the old blocks while a write is in flight | Not built. It needs a second version of each block, which the store does not keep. | |

The prototype joined only reads of the very same range, and copied the earlier read's lists. Now each hold has a number for its place, and a read takes that of the first waiting read that covers it.
The one rule for who waits for whom then does the rest. In the simulation, 200 requests for one block with 30 ms syncs took up to 2,625 ms, and now take under 180.

The gateway must keep one connection's overlapping writes in flight together, or the primary never sees the queue. A version that sent them one at a time undid all this.
It now does so after all, but [sends only the last of those that wait](../bugs/owners/overlapping-writes-after-a-needless-fence.md).

## The model

It changes reads, so `model/ranges.pml` came first: five requests on two blocks in the suite, and six once (2.4 million states). It finds an error if reads too follow an ordered write,
if the writes that a read passes do not wait for it, or if it joins a read that covers only part of its blocks.

We had planted a fourth fault, joining a read that has started, and the model found nothing. That is safe, and only starves writes, so a Go test covers it.

A write to part of a block still costs a sync of its own, because it must first read what the last one wrote.
