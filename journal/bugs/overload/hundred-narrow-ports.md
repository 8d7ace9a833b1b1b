# A hundred capped servers kept light clients waiting for 14 s

It is [not cured](#what-is-left): the lab still drops packets in a burst, and the fleet then stays collapsed.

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

## What is left

With all three changes the model ran four times on a quiet EPYC, on two builds that were 17 minutes apart. Each run was stopped at a time limit, so none printed its clients' p99 or read its data back.

| part | before the rebuild | then |
| --- | --- | --- |
| A server | Collapsed after 8 s | |
| A server | Calm, at 28,000 packets a second | Collapsed as the moves began |
| A rack of 20 | Calm | Collapsed as the moves began |
| A rack of 20 | Calm | 7,130 of 7,145 units had two copies within 43 s, which is **an hour at full size**. Four links had verdicts for some seconds. |

Each collapse began with drops on `lo`, of 10,000 to 35,000 a second, while no port's own queue dropped any. Our guess is that a device's tasklet hands its packets to its own core's backlog, so that they gather on one core.
Steering received packets over the cores comes next, or a run on separate machines. Neither was tried.

On five busy cores the model ends, with no error, verdict or approval, and with its data read back. But the rebuild fills the cores, and clients' p99 misses its bound of twice. Each row is one run.

| | at full size, minutes | clients' p99 before and meanwhile, ms |
| --- | --- | --- |
| A server among 60 | 5 | 171, **470** |
| A server among 100 | 11 | 187, **1,109** |
| A rack of 12 among 60 | 120 | 182, **1,109** |

## What this says of the product

A fleet whose *shared* network drops packets for every port does not calm down. It offered over twice its usual packets, mostly probes, detours and requests to the leader, for as long as we watched.
That is about 1,000 packets a second for each node. No switch is that slow, but a software bridge or a tunnel may be. Nothing was changed for it.
