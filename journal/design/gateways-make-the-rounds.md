# Gateways, not servers, call the managers

## The problem

[The guard against reverted servers](managers-as-witnesses.md) had each server call the managers for every read, and each copy for every write.
That cut cached 4 KiB reads from 27,500 to 7,800 a second for each core, and writes from 5,300 to 2,700. Servers' rounds are paced by the fleet's size, so a write took 5.5 ms among 124 real nodes, against 0.9 before, and 17 ms among 520 simulated ones.
When the managers paused, a write stalled for 200 ms, and one to an only copy for 1.1 s.

## The rule

A gateway asks most managers for the unit's receipt before it sends a request, and tells them the reply's before it answers. One round carries all that waits at that gateway, for all servers. `member/rounds.go` has the argument.
If the managers are late there, the request goes, or goes again, to a copy that makes the same two rounds with the same code. Secondaries call nobody.

| case | what was chosen, and why |
| --- | --- |
| Patience | 10 ms at the gateway, and 20 ms at the copy. One request can meet both. With 15 and 20 the longest simulated write took 38.7 ms, too near a frame. |
| An only copy | It keeps its quorum, whose managers now get 20 ms and not 100. If the gateways make that quorum, its rounds count the managers as late at once. Three waits in a row would add up to 50 ms. |
| A hedged read | Its receipt is that of the last client's write that the secondary knows to be agreed. The agreed head itself would not do: a merge moves that past the primary's receipts, and the primary would take itself for reverted. |
| A sender's receipt from an earlier term than the managers' | A request has room for one receipt, and a later term's says nothing of an earlier term's writes. So the server asks for that request. |
| Two gateways that tell of one unit at once | The managers cannot see which receipt follows which, and refuse one. The unit's rounds are then left to its primary for 5 s. Without that, 702 of 1,000 such writes were sent twice. |
| `never_put_back` | Every copy's server must have it, since receipts are now what finds out a secondary. The gateway learns it from replies, and then leaves the rounds to the server, which makes none. So a gateway that is wrong about it loses only time. |
| Block status | Its reply has no receipt, so the server makes its rounds. |
| The upgrade | Level 7 keeps the servers' counted rounds, as `CountRounds`. A server leaves one last count as it learns of level 8. Its watches nearly always do that too, so no test fails without that round. |

## Where it stands

The figures are from a quiet machine with 32 EPYC cores, in turns with the releases. [Fewer rounds](fewer-rounds.md#beside-the-releases) has the runs behind the first seven rows, and [the kernel's word](a-kernels-word-for-a-paused-manager.md) those behind the stalls.

| | target | measured | |
| --- | --- | --- | --- |
| Cached 4 KiB reads for each core, over ca46262b | 3.5 times | 3.35 | **Missed.** With no guard at all, c42e6f0d has 3.6. |
| The same, over c42e6f0d | 1 | 0.94 | **Missed.** An owner's read makes no round, so the rest is not the rounds'. Runs of one build differ by 12%. |
| 4 KiB writes for each core, over ca46262b | 1.5 times | 1.78 | Met. It is 0.87 of c42e6f0d, and the rest is a round's six messages. |
| The median read among 124 nodes, beyond c42e6f0d | 0.1 ms | 0.05 | Met |
| The median write | 0.7 ms | 0.88 | **Missed,** with a load of writes alone. A write waits for one and a half round trips, or 0.7 ms there. |
| Calls to managers for an owner's read | None | None after a unit's first | Met. Hedged reads, and only copies with no deputy, still call. |
| Memory of those 127 processes, over ca46262b | 1.1 | 1.01 | Met |
| The longest write as the leader pauses | 42 ms | 7, 11, and 109 on a busy host | Met |
| As all managers pause | 42 ms | 35 to 36, and up to 67 on a busy host | Met from Linux 6.15 |
| As all managers are killed | | 217, 218, 238 | **The floor for this rule.** Nothing can be told, so the write outwaits 200 ms, as an idle server's did in ca46262b. |
| A manager's margin at 120 gateways | Tenfold | Tenfold in receipts | [Not in packets](loading-the-managers.md#what-a-managers-port-carries), on ports that carry under 500,000 calls a second. |

## What it gains

All ran on 3 AMD EPYC cores of a virtual machine whose other 29 were very busy. The same build's rates varied twofold from run to run, so only the builds of one set can be compared.
[Informed clients](informed-clients.md) have the gains of that later step. These are from before it, in one run each of `causeway bench io --size 256MiB --duration 2s`, on a disk, with stolen time not recorded.

| thousands a second for each core | ca46262b | rounds at gateways | c42e6f0d |
| --- | --- | --- | --- |
| Cached 4 KiB reads | 11.8 | 23.4 | 36.8 |
| 4 KiB writes | 3.6 | 4.2 | 7.0 |

With informed clients too, the builds then took turns three times, with `--size 128MiB --scratch /dev/shm`. The starred runs had 4 to 7 s stolen, and the others at most 0.3.

| thousands a second for each core | ca46262b | now | c42e6f0d |
| --- | --- | --- | --- |
| Cached 4 KiB reads | 6.5\*, 9.8, 8.4 | 9.9\*, 13.9, 13.7 | 14.3, 15.7, 14.3 |
| 4 KiB writes | 3.2\*, 5.7, 4.5 | 6.9\*, 7.6, 5.6 | 7.3, 9.0, 8.0 |

By the medians, reads gain 1.6 times and writes 1.5. The aim for reads was 3.5 times, which even c42e6f0d does not reach on three saturated cores, where ca46262b's rounds are fuller. Writes remain 14% short of c42e6f0d.

### Where the writes' loss goes

The ratio of all nodes' CPU time to the servers' is steady where the rates are not. Each cell has two runs in a tmpfs, with under 0.1 s stolen.

| 4 KiB writes at depth 32 on each gateway | that ratio |
| --- | --- |
| c42e6f0d | 1.38, 1.38 |
| This code with no round at all | 1.38, 1.40 |
| Ask and tell, each as soon as the last round has ended | 1.83, 1.87 |
| The same, waiting for company | 1.69, 1.69 |
| Tell only, as an informed owner does | 1.73, 1.75 |
| The same, waiting for company. **This landed.** | 1.59, 1.59 |
| The same, for twice and four times as much company | 1.58, 1.56 and 1.59, 1.55 |
| Tell only, in rounds 1 ms and 2 ms apart | 1.62, 1.63 and 1.49, 1.53 |
| Tell only, calling just two managers | 1.63, 1.61 |

With no round, the servers' own work was c42e6f0d's in one set (9.7 and 12.2 thousand writes for each of their cores, against 12.2 and 12.6) and lower in the other (10.4 and 14.5, against 13.8 and 20.1). The noise hides whether the salts and nonces cost anything.
So the loss that can be seen is the rounds' messages, six for each round. In a profile of the managers, 59% was in system calls and 39% in Go's scheduler, which overlap. An idle process pays a wake-up for each call, and the handler hardly shows.
Only fewer rounds help. A request now waits until half as many wait as are under way, for 2 ms at most, and not at all if fewer than 8 are under way.

- A fixed gap of 2 ms gains more, but adds a millisecond to every write of a lightly loaded gateway. Among 120 gateways the pace is that gap anyway.
- Counting the writes that already wait for a round as company too gave 9 or 10 writes a round, and a ratio of 1.55 to 1.56 against 1.56 to 1.60. That was too little to keep.
- Calling two managers was not kept. Gateways would have to choose the same two, or their asks would disagree, and one restart would then leave a receipt with a single manager.

### Latency in a larger fleet

One unit had 2,250 requests a second, 30% of them writes, among 100 servers and 24 gateways as real processes. Its owner was informed. The builds took turns three times. The host stole 0.1 to 1.3 s in each of the last two turns, and that was not recorded in the first.

| ms | ca46262b | now | c42e6f0d |
| --- | --- | --- | --- |
| Median read | 3.29, 3.90, 3.58 | 0.71, 0.70, 0.87 | 0.47, 0.61, 0.96 |
| Median write | 5.53, 6.54, 5.97 | 1.31, 1.30, 1.69 | 0.64, 0.85, 1.31 |
| 99th percentile of writes | 12.5, 19.7, 13.5 | 6.1, 7.1, 8.5 | 4.0, 4.6, 7.8 |
| All 127 processes' anonymous memory, MiB | 1,381, 1,414 | 1,369, 1,397 | 1,372, 1,382 |

## Going on without the managers

A pause of the managers may cost only a frame. But no history without reverted memory may newly give old data, and level 7 outwaits outages of up to 200 ms, or 1 s for an only copy.
The history in question is such an outage, a power cut of the servers and gateways before it ends, and old disks under every current copy.

| option | longest write as all managers pause, are killed | that history |
| --- | --- | --- |
| Level 7, in a lab at 2,000 requests a second | 105 ms, 106 ms | Closed |
| Go on after 10 and 20 ms | 34 ms, 34 to 36 ms | Open: 22 of 30 simulated cuts and kills, of 50 to 800 ms, newly gave old data. So did a pause of 90 ms. |
| Also send each receipt before answering (`posts.go`) | The same | Closed for a pause, since a paused process's kernel keeps what it is sent |
| Also keep the long waits for tells, unless most managers' machines accept a connection (`outage.go`) | 36 ms, and 214 to 240 | Closed, but for lossy links. This was chosen at first. |
| Tell a pause from a cut by TCP's acknowledgements | Built later | TCP may hold one back for 40 ms. |

So the price is a longer stall of writes when most managers are dead, or out of every route's reach. Level 7 takes 200 ms for that only on a server that has no other work.
A wait of 100 ms would match its busy servers, but newly lost a lone write in a cut of 170 ms. A paused virtual machine accepts no connection, and counts as cut off.
Asks never wait long, since only reverted memory makes them matter. That does open a history: every copy's memory is reverted, and the reader's gateway and the primary both wait over 20 ms for the managers. Reads then get old data until the managers' answer comes.
A restarted manager refuses rounds until it has its state, and at first nobody asked it again for a second. So 16 of 400 simulated kills of 90 ms let a write go on untold, which CI found. A round is now repeated at each tick to a manager that has refused it, and such a manager does not count as paused. Then none of 400 did.
A server that is cut from the managers along with its gateway now seeks a detour at once. That took 122 ms in the simulation, where level 7 gave up and told nobody.

### Distant and lossy managers

An independent tester (a model) played 224 histories at both levels: a fault of the managers, a write, a power cut of all other nodes, and two old disks. Level 8 gave old data in fewer runs than level 7, 65 against 104, but in ten histories newly.

| cause | attempt | result |
| --- | --- | --- |
| Managers 40 or 90 ms away. Level 7 waits for eight slow rounds, and level 8 had stopped telling after 200 ms. | Each of the first eight late rounds renews the wait, and a dial must succeed within 20 ms. | 5 new histories of 64 became none. Kept. |
| Managers that lose half their packets pass for paused, and the post is stuck behind a lost segment. | Ask the link whether it has lost packets | 27 runs of 80 gave old data, against 24 without, and 2 to 8 at level 7. A link knows only after 45 ms. |
| The same | Wait for the kernel's acknowledgement of the post | Measured with bare sockets: a receiver that has stopped reading held back from none to 24 of 40 acknowledgements for over 40 ms, by the posts' size. A pause would cost 70 ms. |
| The same | No posts: every tell outwaits 200 ms | It closes the history, but a pause or a busy moment of the managers would stall writes twice as long as at level 7. |

That left one history new: links to most managers begin to lose packets, and within 200 ms the other nodes lose power, and every current copy returns on an old disk.
[Waiting for the kernels after all](a-kernels-word-for-a-paused-manager.md) closed it, and replaced the dial.

## Wrong guesses

- The first version to land took it that late managers are told anyway. That was false even for a pause. A manager has one call in flight, so a write's receipt waited behind the unanswered ask, while the write was acknowledged. A pause of 90 ms, a power cut of the other nodes within it and two old disks then gave old data, where level 7 outwaits the pause (`TestAWriteDuringABriefPauseOfTheManagersOutlastsOldDisks`). It was found by rereading the rule against that history.
- The bound on the log's lag held a write for 200 ms as managers resumed from a pause of 2 s, since they counted the pause as lag. A node that has found them silent now gives them 1 s to catch up.
- A write that is cut off from the managers now reaches the disks 30 ms later. Four stories gave it 20 ms, and so no longer met their fault. Two showed that by a known bug that went missing, and one of those seemed to be fixed for the wrong reason. A search for the pattern found the others.
- The first test of a read that must tell paused the writer's gateway, and passed with the rule taken out. It now cuts that gateway off, and fails without the rule.

## Ideas that failed before this

| idea | why not |
| --- | --- |
| Keepers: a gateway and a server in another rack hold each receipt | As fast as this (9,700 reads and 4,000 writes for each core, against 11,400 and 4,200, in noisy runs). But if servers and gateways lose power and both disks are a moment old, only the managers could have known (`TestTheManagersAloneKnowThatBothDisksAreOld`). |
| The writer's gateway as the only one that knows | It loses power with the servers. |
| A round beside the sync | A floor that is sent early makes a plain power cut look like an old disk, and a round with no floor misses one. |
| Reads from one copy, with listed readers | It gained nothing measurable, and a sleeping laptop could block writers. |
| Going on after a power cut without an absent partner | That partner may be the last to know (`TestOneOldDiskDoesNotGoOnWithoutItsPartner`). |
