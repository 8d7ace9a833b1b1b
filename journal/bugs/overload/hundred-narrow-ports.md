# A hundred capped servers kept light clients waiting for 14 s

**How it showed.** In the rebuilds' [scale model](../../design/copies-below-clients.md) with 100 servers, editors that needed a tenth of the ports had a p99 of 14 to 18 s, and got `EIO`.
That was on 32 quiet cores, and before any rebuild. On four busy ones it hardly showed. We had guessed at the dead server, and at probes among 40 partners.

**Method.** A scratch build counted frames by their kind, and a script read the kernel's queues and each core's time in interrupts.
`bench fleet --parts rebuild --model-servers 100 --model-racks 5` is that model.

## Three causes

**1. The lab's network had one core.** Every capped packet crossed one `ifb` device, which delivers from a single tasklet. That managed 62,000 to 85,000 packets a second.
In six runs of six the senders' queues then dropped 18,000 a second, while all ports together carried 15 MB/s of their 780.
Twelve senders now share a device.

**2. And then a second one.** The receivers' classes were all on `lo`, and one core at a time empties a queueing discipline. The model now ran calmly for 15 s, at 40,000 packets a second.
But at 110,000 one core was wholly in interrupts and `lo` dropped 40,000 a second, in four runs of four. A lab of over 64 nodes now shapes its receivers on such devices too.
Smaller labs keep `lo`, since TCP holds a sender back for a queue there, and earlier figures rest on that.

**3. Tests of ports never ended.** This one was the product's. At 7.5 MiB/s, any large read is a silence of 20 ms to somebody. The leader refused each such suspicion, and then
[had both servers tested](../links/lossy-rack.md) for 3 s. A test is 384 KiB each way, so it made the next silence. Echoes came to 55 MB/s, as much as the clients moved.
Now a refusal starts no test while both ends have lately reported their link as up. The network's traffic fell from 165 to 80 MB/s, and from 60,000 packets a second to 35,000.
`TestAHiccupOnASoundLinkHasNoPortTested` had 1.27 MB without that. The price is that a lossy server's tests begin a report later.

**We took the third for the whole cause.** Alone it changed nothing on 32 cores, in three runs. Busy cores had hidden the first two, because a node that is late probes less.

## What this says of the product

A fleet whose *shared* network drops packets for every port does not calm down. It offered over twice its usual packets, mostly probes, detours and requests to the leader, for as long as we watched.
Each has a budget, but those add up to more than 1,000 packets a second for each node. No switch is that slow, but a software bridge or a tunnel may be. Nothing was changed for it.
