# The check from outside

A separate program, by an author that had not read the code, listed what the documents promise and drove the binary with its own NBD client, packet
rules, signals, disk swaps and checker. It is not in this repository.

Its first 57 scenarios read wrong data only through a half-open connection, which is [now guarded](late-writes.md). They broke these other promises:

| what it did | what happened | what was done |
| --- | --- | --- |
| Flipped one bit on the primary, wrote elsewhere in that chunk while the secondary was away | The resync replaced the secondary's good block with "bad". **An acknowledged block was lost.** | A bad block is taken from any copy whose data fits the primary's checksum. |
| Restarted a server on a disk filled to the last byte | It could not record its start, and exited. | That write draws on the store's ballast. |
| Overwrote stored data on a nearly full disk | `ENOSPC` | Overwrites go on. |
| Started an only copy on wrong disks, then on the right one | Refused for good. The first fix missed one order of wrong disks. | The log remembers the last start that had the data, until a disk proves itself. |
| Killed the managers and left only a two-hop route | `EIO` | After a second the gateway goes through another. |
| Failed a primary's disk | Block status gave `EIO` at once. | It is retried like a read. |
| Paused everything for 17 s | Requests in flight got `EIO` on resuming. | They get 3 s more. |
| Throttled a server to 2 or 4 MiB/s | It was marked `down`. | [Links remember queues](slow-is-not-cut.md). |
| Dropped 30% of a server's packets to and from every node | Stalls of 2 to 4 s | [TCP repairs sooner](stalls.md#what-the-tail-was-made-of), which brings most under 1 s. |

Most of these lie where two features meet, each with tests of its own: rot and resync, a full disk and a restart, a deadline and a pause.
The simulation has no rot among its random faults, and never gives a disk back.

It does not try real power loss, hung syncs, clock jumps, credentials, scale or throughput.

## The second round

Another author listed 36 promises and added 39 scenarios. Three of them fail on `541eb71`: a half-open connection, rolled-back copies, and managers all on old disks. On the new code they found:

| what it did | what happened | what was done |
| --- | --- | --- |
| Wrote over another connection's block while its own receive window was full | `EIO`, and after the first fix a deadlock | The gateway goes on reading while such a write waits. |
| Put both copies back, and then the right disks | Refused for good | A start that served nothing is not the last good one. |
| Queued 15,000 writes over 60 units on throttled or starved servers | `EIO` at the deadline, in one run of three | A congested link that delivers bytes holds the deadline off. |
| The same | A healthy server was marked `down`, in one run of nine | [Witnesses look for a jam](slow-is-not-cut.md). |

At `56209a6` all 95 scenarios pass, with 2,946,352 requests. Two things are slower than they should be: a congested server that is then paused or cut off stalls writes for up to 2.6 s,
and servers throttled to 1 MiB/s under overload get needless degraded-write approvals.

## After sealed detours, fast approvals and tags

The check is now [`outside/`](../../outside/README.md). Another author, who had written none of that code, added 34 scenarios and two rules for the record.

**Faults as short as the reactions.** The random faults lasted up to 4 s, and each waited for service to return. A detour now takes 10 ms and an approval 70, so those
faults never met a reaction that was under way. The new ones last from 0 to 640 ms and follow each other at once, under queues for two blocks and under large cold reads.
Where no server is killed, one error at a client fails the scenario.

**A client with a cache.** The record treated each plain connection as a new mount, so it could not see a guest that reconnects and writes from old memory.
A connection now names the one that filled its cache. The second rule is that no unit acknowledges a writer after its release has returned.

**Does the check see anything?** Each scenario for a fixed loss was also played on `b0dc396`. Three passed there at first, and so proved nothing: the backup already knew the only copy's
last write, every server had heard of the destruction, and `attach` had another gateway in reach. They were sharpened until they failed. `b0dc396` has no tags, so the random
guests were tried on a build that admits outdated clients: both scenarios caught it.

On the new code they found no loss and no wrong answer. They found one miss: on busy processors, a server throttled to 1 MiB/s under requests of up to 4 MiB got no `slow` verdict in two runs of two.
In one it got a `link` verdict instead. It lost its secondaries by the rule for stalls, and no client saw an error. The scenario at first demanded that verdict, and now only notes it,
because a busy machine is meant to blame nobody.

One limit shrank unnoticed. A write held on one of two connections no longer lands, unless that connection has written since the other began. The old scenario now allows no exception,
and a new one shows what is left.

## After guesses within a frame

Another author, again one who had written none of that code, read what had changed and added 26 scenarios. They cover claims at opening, pauses of under 40 ms,
an owner that is fenced or changes gateways, the port closer, resets, lone routes, the deadline, loss, thousands of units and hedged reads.

**An old scenario caught a regression.** In `mend-over-a-crawling-link` a rebuild never ended, because [writers were let go too soon](rebuild-pace.md). Every Go test passed.

**Reading found a wrong answer, and the faults found none.** That makes three times. A guest gives up a handshake that claims the volume, and the log hears of the connection's end before it hears the claim.
The end merges the visit with the guest's earlier lost one. The claim then takes the place of all its identity's visits, and has none of its own, so the roster forgets the guest.
Ownership still shuts others out, until the volume is deleted and made again. The guest could then write over another's data from its old cache. A first write that timed out could do the same.
Now an owner with no visit takes nobody's place. A test of the log shows the fault. No lab did: `claim-given-up` gives up handshakes at random instants, and never got that order.
The roster's property test had late registrations and late ends, but no late claims. It has them now, but did not find this in 3,000 cases.

**Does the check see anything?** Faults were planted in the product, one for each mechanism.

| planted fault | scenario | seen |
| --- | --- | --- |
| A claim does nothing | `claim-shuts-others-out`, `claim-races` | Yes |
| A unit that has rested is never reported again | `old-pair-log-knows-after-a-rest` | Yes |
| A write that is sent twice lands twice | `hot-blocks-late-gateways` | Yes |
| Every fenced write is repeated | `hot-blocks-owner-is-fenced` | No, in 80,000 requests |
| The same | `owner-repeats-no-write-that-landed` | Only once its gateway was throttled. Before, all the writes landed again between two reads, and in the same order. |
| A start does not wait for its port | `closer-outlasts-its-server` | Only once the check held the socket itself. A paused port closer seems to die with its server, as a paused member of an orphaned process group does. |
| A follower's delta skips an epoch | `p3-news-comes-from-followers` | No. The leader's deltas take detours, so a follower's is seldom the first. That rule rests on reading: a node reports an epoch only after it has applied it. |

The scenarios for lone links and gateways pass on `eb3fe03` too. What that commit lacked shows only in a fleet, so the models of 520 nodes and 120 gateways are the evidence there.
Hedged reads are hardly tried: 12 in a run on a real disk. A lab's commands cannot slow a disk.

**One price to know.** The short wait for a paused gateway is meant to cost only time, because a client that never writes takes nothing. A claim is a write, though. So a second guest with the same tag,
such as a live migration's target, takes the volume if it opens it while the first one's gateway has been silent for 0.15 s. The first then gets `EPERM`. The two never both write.

## After three copies, stripes and snapshots

A separate program recorded every request of some 60 NBD clients on 16 volumes, plain and through `attach`, with every command, decision and `status` answer.
It then judged linearizability, torn blocks, owners, snapshots' instants, approvals, racks, verdicts, and errors where a route existed.

At `22cb47c2`, three runs of two minutes made 449,033 requests and 476 snapshots, under 69 cuts, 24 kills, 8 pauses, 4 stops and 2 wipes. Nothing was lost or wrong,
and service returned within 1.8 s of each mending. Six requests with a route waited over 30 s under a flood, with every port narrowed to 10 MiB/s.

**This is a small sample, and not of the final code.** The store's staged writes and the gateway's flows changed afterwards. Those runs had no clones, backups, iSCSI, locks, roles,
upgrades or power cuts, and no unit moved. A long run of all those on the final code comes next.

Every test that had changed since `4cb8ab0a` was read again. No limit, time or seed was loosened. One replacement had dropped a kind of read.
Two of the scheduler's transcripts were rewritten with worse figures among better ones: a stream's longest wait as disks fill rose from 39 to 69 ms, and that behind a port which narrows from 3.5 to 4.7 s.
