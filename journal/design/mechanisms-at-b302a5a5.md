# The mechanisms at b302a5a5, with their timers

The manual had grown to 39,000 words, because each fix added its case. The page on verdicts alone quoted 47 durations, on which no operator could act.
The rule since then is that a page gives the rule and the action, the program's message names the case, and a timer is explained beside its constant.

These passages were cut. They are the only account of each mechanism from end to end, and are kept as they stood, without their links.

## A detour

Every call between nodes goes through `transport/link`, which delivers it at least once and in order. Nodes of different roles all keep links to each other.
Each server and gateway also keeps links to eight **buddies** of its own role. So a detour needs no new connection.

1. A link that has work and hears nothing is pinged after about 5 ms. If 5 ms more bring no answer, it searches. Both waits grow with the network's round trip,
   after congestion, and on a node whose pings and searches keep proving needless. Where most requests wait over 5 ms for a disk, the ping comes 5 ms later.
2. `route` picks relays among the buddies of both ends, and the link probes them in waves. Longer paths and the managers follow.
   Probes are padded only if large packets may be at fault, and not while the node's own port is full. A relay passes few to a peer that owes it an echo.
3. The first path to bring back an echo wins, if the direct link is still silent. A slow echo must be confirmed by a second, and none wins while the peer says that it is only behind. Once it has said so, it is believed until two echoes in a row deny that.
   The link opens a sealed stream along that path, and sends its unanswered calls again.
4. If no guess has worked after 40 ms, the node **canvasses** the others: each passes a small probe on to the peer, or says that it could dial it. That finds a lone link to the peer.
   While a leader answers, it first waits 1 ms more for each node in the cluster, since a dead peer will have been failed over by then.
5. Last it **surveys** the cluster. It asks one node after another for its working links, and has them dial the nodes that are missing. That finds any path there is.
   While a leader is in reach, a node leaves that work to it for the nodes that are `down`.
6. If detours keep failing or standing still, a second survey tests links with 64 KiB, and walks only those that lose no packets. The calls move to the path that it finds, and bear with it for seconds, since it may be narrow.
   Surveys, canvasses and later waves all slow down when the node's timers or round trips are over 20 ms late.
7. The direct connection stays open, and TCP tests it every second. Calls go back to it once it has been calm for 1 s, or longer after repeated faults.

What a relay carries takes turns with its own calls, and waits in at most 128 MiB. A node that stops reading a connection, for want of memory, dials another for what is carried to it.
A node that is slow to join borrows the other nodes' addresses from any node that it is connected to.

`attach`, and a gateway that is fenced, send their pieces through another gateway, and keep a link to a spare one. A unit that was given back stays with the gateway that then served it. A piece keeps its number, so no write is repeated.
A gateway that gives a piece back goes on looking for the unit's copies for a lap. If they were within reach after all, it holds pieces more patiently for the next 30 s.
A gateway that is short of memory stops reading a workstation's pieces, and says so. `attach` then leaves them there, and sends its heartbeats on a connection of their own.
Meanwhile a piece with no route gives its memory up, and a read of one byte looks for the route in its place. A read that awaits an absent copy gives its memory up too.

## How long a route takes to find

A request that can meet P1 and P2 by some route is served. Any other gets `EIO` at the deadline, on a connection that stays open.
Service returns within 30 s of the network holding steady, whether the cut heals or stays.

- Under a cut that stays, a gateway serves a unit if a path leads to all its current copies, or to one of them and most managers. A new connection
  needs most managers. A path is any chain of links that work both ways. A gateway with no path to the managers serves its connected clients by what it last heard.
- A server or gateway that restarts under the cut needs a path to most managers. One that is new, or has a new address, also needs a direct link to one of them.
  If a unit's current copies have all restarted, they also need a path to every gateway.
  A restarted manager needs a path to a leader or to all the others, and one with an empty disk can find it only through managers.
- After most managers restart together, a copy goes on alone only once they have heard its partner.
- A route that passes through neither end's buddies takes longer to find. That is under a second in a small cluster. In a model of 520 nodes, one link to a server is found in 0.1 to 0.2 s, or 0.5 s later while a leader answers.
  A longer route takes 2 to 7 s, and up to 15 s through links that were never used. Meanwhile that copy counts as out of reach, so its partner may be approved to write alone.
  If only one gateway can serve an `attach`, finding it among 120 takes up to 13 s, before that search. A route without loss among lossy ones takes a few seconds more.
- One `EIO` can make a file system unmount. If you would rather wait, raise `deadline`, or give one `attach` its own `--deadline`. The package's systemd units give it an hour.
  Its requests then wait instead of failing, and are served within 30 s of a route's return.
- If a plain NBD client's own gateway dies, the client must reconnect. `causeway attach` changes gateways unseen.
- With no leader, connected clients go on reading and writing. Approvals, new connections, first writes, starting nodes and a starting `attach` wait.
  A copy that is being filled cannot stop them, with one exception: if the leader is lost, or the managers' disks hang, within about a second of the request to count that copy, the unit needs the copy or a leader.

### Waiting is not failing

The deadline is for requests that have no route, and not for those that wait their turn. A request fails at its deadline only if it has been refused,
has waited behind one that failed, or its server is silent. Even then the deadline is put off while its unit, or an overloaded server that it waits for,
goes on serving other requests, and has done so for over a third of the deadline. It is also put off while packets to its server take 250 ms or more, or the gateway's own port is full, and for 10 s or more afterwards.
Refusals in a request's first three `stall-after`s do not count, and do not end it within that time, since a disk that has just turned slow looks hung. No request that has been sent waits longer than the deadline plus 105 s.
A write that is repeated after a needless fence starts both times afresh.

## Old and empty disks

A restarted server serves a unit only after checking its copy against the other copy, the log and the gateways' receipts.
A server with an only copy sends each write's receipt to two gateways, without waiting for them.
An old or empty copy is refilled, or the unit waits. So a server that restarts while its
partner is away serves none of their units, even if its disk is fine.

When every current copy of a unit has restarted, any gateway may be the last to know of its writes, and after a crash the earlier processes may run on beside their clones.
So the unit waits until every gateway has answered, or an operator has removed the silent ones. `status` names them. A server whose partner has a current copy and kept running waits for no gateway.

The log hears of a write in about a second. Nothing bounds that, since no acknowledgement waits for it: with 396,000 units on an overloaded machine it took up to 5 s.

## Slow servers

A server compares itself with its partners, by the work that it finishes and not by how long requests wait. The times here scale with `stall-after`.

1. **The server doubts its own speed.** A disk is allowed 25 ms for a sync, 1 ms for each read or write, and 10 ms for each MiB. It is in doubt once it has been
   busy for 0.4 s and has fallen 0.2 s behind that allowance. A disk that has just written over 100 MiB a second gets up to 2 s more.
   A link is in doubt when writes are late, and for 0.4 s none of three partners answers within 25 ms. So is one that loses a packet
   in 20 with most nodes, and at least three, if a burst of its own then misses the allowance.
   After a read of over 0.1 s, the server times reads of a block of its own. They are in doubt if they take that long for 3 s, while the disk has little else to do.
2. **It holds a trial.** It asks three partners to do ten times its work in the same time, and is slow if two of them manage it. For a disk, the partner that shares most of its waiting
   writes must not fail. A trial does not count where a process has lately paused for a tenth of the trial's time. Nor does a partner count whose own port has lately been full. So overload, a hot volume and a lack of processors blame nobody.
3. **Its partners drop its copies** as soon as it tells them. If it is still slow after the `window`, it gets the verdict.
4. **It comes back** once 64 synced writes, or round trips, of 256 KiB take under 0.2 s, or under four times what its partners take. Slow reads are tried with 64 reads of 4 KiB.

A server whose port has one long queue cannot say in time that it is slow, so the leader makes that comparison from outside. It starts when a suspected server
turns out to live, but its machine takes over 25 ms to accept a connection. Every node counts what the port carries in 0.1 s, and two of three other servers must carry ten times that,
and at least 20 MiB a second. One quick connection by anybody within the first 0.25 s clears the server. So does a port that carries over 100 MiB a second.
While a link is known to be slow, its server gets no verdict for cuts.

The brake applies here too. If too many servers are slow or silent, none gets a new verdict, and the slow ones get their copies back after three windows.

Even without a trial, a copy that finishes nothing is dropped: after 1 s if its server is silent, and after 3 s if it answers.
If its partner has lately seen waits of over 0.1 s, both times grow in proportion, up to half the `deadline`.
A disk's work for other units counts for a copy, unless it is a secondary that waits for a large write which writes begun 0.25 s later have passed. A primary with such a write is not dropped: see the known issues.

## Late is not cut

A link is called cut when the other machine stops acknowledging its packets. If the machine answers and only its process does not, the node is late:
it is paused, or short of processors. Its links then show as unknown for 8 s, and it gets no verdict while it still reports.
For a minute after one node has been late and yet alive, the reports must miss any late node for 6 s longer before it is `down`.

For 20 s after a link has had round trips of 70 ms or more, it counts as congested. It is then called cut only if a detour works and it does not,
or after at least 3 s of silence.

## How often verdicts are right

`causeway bench verdicts` plays 10,000 generated fault patterns, from 6 × 3 to 400 × 120, to the real classifier, with modelled nodes in simulated time.
At commit `121315d`, 8 patterns had any mistake.

| rule | healthy gateways fenced | healthy servers evacuated |
| --- | --- | --- |
| Causeway | 0 | 0 |
| A time-out for each pair | 0 | 246,842 |
| A count of reporters, as in Ceph | 0 | 144,886 |

| fault | named within 3 s | median | slowest |
| --- | --- | --- | --- |
| Steady, under I/O | 100% | 2.4 s | 3.0 s |
| Steady, on idle links | 96.1% | 2.4 s | 8.1 s |
| Flapping, or with blips or late reports | 74.7% | 2.5 s | 29.2 s |

## What verdicts miss

- A fault that takes over 2 s to spread from one gateway to a second gets the first one fenced for a while.
- Idle links with short outages can go unseen. Loss of 1% takes 5 to 18 s to get a verdict.
- While a link counts as congested and is idle, it is not tested for lost large packets.
- Before Linux 6.15, a rack that returns to a large fleet can be held as `ambiguous` for about 15 s, while its links are made again.
- Two gateways that turn lossy towards the same few servers can go without a verdict.
- The `ambiguous` verdict on a rack that flaps briefly names only the gateways that were seen to miss it.
- Separate many-to-many faults share one `ambiguous` verdict.
- A congested port that drops packets before its queue reaches 70 ms counts as lossy.
- A server that loses 30% of its packets on every route stalls its clients for about 1 s before it is found slow, and longer before Linux 6.15.

Not every slow server is called `slow`:

- Slow reads alone get no verdict if they take under 0.1 s, if the disk also finishes over 20 requests a second, or if a block just written is read quickly. A read that is 0.25 s late is taken from the other copy.
- A disk whose syncs take under 25 ms gets none, however much quicker its partners are.
- A disk whose partners take over 25 ms for a sync, or are overloaded, gets none. If they take over 12 ms, it must be slow for 3 s first. If it hangs it is still dropped, but its clients wait for 3 to 7.5 s.
- A port that suddenly passes less than one packet in 50 ms looks dead, and its server is marked `down`. With 64 KiB packets that can happen at 1 MiB/s or less.
- A server that loses 30% of its packets in one direction only may get none. Its clients then stall for 0.5 to 0.7 s.
- If every port is overloaded until its queue is seconds long, copies are dropped for making no progress, and a server can be called `down`.

## The pace of copies

A resync or rebuild of a unit on one copy gets at least a quarter of its servers' traffic, up to `copy-rate-server`, and slows the unit's writers if it must, by up to 25 s for each write. A stale copy that is too slow even then is rebuilt elsewhere once it has made no progress for `rebuild-after`.
A move gives way to clients until its unit's writers outrun it, and is then treated alike. But writers do not wait for a target that takes under 2 MiB/s, or that has held a write for a third of the `deadline`. Such a move goes to another server once it has stalled. If there is none, mend that port or slow the writers. A resync sends what frees room first.
A copy gets less behind a congested switch, or if clients keep over 24 MiB queued on the link. Volumes in use are rebuilt before those in the trash.

A stale copy whose resync makes no progress for 5 minutes is rebuilt elsewhere. If more servers stall than the brake allows, they take turns. If a unit stays on one copy, a note in `status` names the obstacle, such as
maintenance, paused moves, a lack of room or a copy that is set aside on the only target. A resync that only crawls is not replaced: `causeway node drain SERVER` forces that.

A move never deletes the only current copy: the stale copy is replaced first. If no other rack is up, the unit moves within its rack, and the old server keeps
a spare until two copies are current. A drain waits for that. If the new copy is lost meanwhile, `status` offers the spare.

## Full disks

Writes that need new room on a full server get `ENOSPC`. Reads go on. So do overwrites and trims, unless something else fills the file system until the server's reserve is spent too. Run `fstrim` on the workstations, run
`causeway volume empty-trash`, or add a server and rebalance.

If a secondary's disk fills under a write that is already on its way, that write is taken back, and the unit is on one copy for a moment. With no leader it waits for room instead,
and so do the unit's later writes. Reads of other blocks go on.
A server keeps such writes up to a sixteenth of its `memory`, and at most 32 MiB. Past that, the units whose writes it refuses stop, reads too, until a leader is back. Other units go on.

## Bad blocks

A block that fails its checksum or cannot be read, in a read or the weekly scrub, is repaired from the other copy. Repairs on one server mean that its
disk is failing: drain it. While the other copy's server is away, a read of a bad block waits for it, as does a write to part of one.
A disk can take long to fail a bad sector, and other reads wait behind the first try of each read there.

If a move or resync cannot read a block for 10 s, `status` lists it as missing. The cluster keeps trying to fetch it, and keeps the old
copy, so a drain waits. Bring back any server with a stale or set-aside copy, which may have the block, and keep the failing one running meanwhile.
A block that went bad on both current copies after the stale copy was replaced may not be fetched from it, though it is good there.
If nothing helps, run `causeway node give-up SERVER`. Those blocks give `EIO` until they are overwritten or trimmed.
Before that server deletes its copy, the unit's primary saves that copy's version of those blocks in `kept-*` files, unless it is all zeros.
A drain of a working server waits for that. `node remove` asks first until the server has reported that it has no copy left. If you go ahead, keep its disk.
If a resync comes first, the copy is set aside instead. The drain then stops with an error, as it does for any other copy that is set aside there.
Those others may have the only copy of some writes: compare them first. Then run `node discard-aside`, and drain again.

### Kept files

A resync takes a bad block from the stale copy only if it can prove that the block has not been written since. Otherwise the stale copy's server first saves its own
in its folder, as `kept-VOLUME-id-ID-at-OFFSET.*`, and `status` names that server. The file has the volume's raw bytes from that byte offset on, and **may be old**.
If `causeway volume list --trash` shows the ID, the file belongs to that deleted volume, and not to a live one of the same name.

If you have no better backup, unmount the volume, write the file back through its device, and check the file system:

```sh
dd if=FILE of=/dev/nbd0 bs=4096 seek=OFFSET oflag=seek_bytes,direct
```

That also replaces any block in the range that has been written since. A file is deleted once its server's current copy can read all its blocks, or the volume is destroyed.
After `accept-loss` or `use-aside` on its unit, the file may belong to the copy that is no longer served. So it then stays until you delete it or the volume is destroyed.
Look for such files before you retire a disk: `node remove` asks first if the server last reported any. If one cannot be written, the resync waits, and the server's log says why.

## The store's reads

A read that misses the page cache goes straight to the disk, and is not cached. A range enters the cache at its second miss. Up to 48 small reads and 8 MiB of large ones
are at the disk at once, and units take turns by bytes. Before Linux 6.5, which cannot say what it has cached, only reads of 128 KiB or more go past the cache.

## The store's writes

A whole chunk, or 256 KiB or more onto holes, goes straight to its slot. Any other write goes to the journal first, and to its slot later.
A checkpoint spreads those later writes over two thirds of a turn, so that no commit waits behind a burst.
After a crash each unit holds a prefix of its writes, including all that were acknowledged.

A changed checksum stays in RAM until a checkpoint has synced it and its block. So if Linux fails to write a block back, the old one fails its check.

New data is refused at `capacity`, or when the file system has under 64 MiB free. Overwrites and trims go on until the ballast is spent too.

## The store's damage

| what happened | result |
| --- | --- |
| Rot in a block or its checksum | It is repaired from the other copy. The scrub reads both copies' disks, past every cache. |
| A sector that is slow to fail | The other copy serves. If the scrub's read takes 1 s, the chunk is written again from the other copy. |
| An unreadable sector in `sums` | After 10 s its page is written anew. Blocks that lose their checksums count as rotten. |
| Rot or a bad sector in the index or manifest of a running server | Both are checked every hour, and written anew. |
| A bad sector in an unused part of the journal | It is skipped, and written again before it is used. |
| A read error | The other copy serves. Failing that, the read is retried for 10 s. |
| A disk that fails every read for 10 s at a start | The server exits and changes nothing. If the disk is bad, start on an empty one. |
| A shortage of room, memory or file descriptors | The store waits, and goes on. |
| Any other failed write, or a failed sync | The store stops until the server restarts. |
| Rot at a start, or a sector that stays unreadable for 10 s, in the manifest, the index or a batch to replay | The server renames its files to `damaged-N.NAME`, and is refilled. |
| Both `boots` files are lost, and the store has data | The server exits and changes nothing. Put one back, or keep the folder and start on an empty one. |
| The folder has files with these names that no server wrote | The server exits and changes nothing. Files with other names are left alone. |

`status` names a server that keeps renamed files. They are deleted once each of its units has two whole copies, or earlier if a refill from a whole copy needs their room.
They stay while a unit waits, lacks blocks or has a copy set aside there. Once an incomplete copy has been accepted there, they stay until you delete `damaged-*`.
To try them again, stop the server and restore their names.
