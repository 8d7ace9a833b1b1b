# When a request goes through another gateway

## The problem

There were two ways round a cut. The link looked for a detour, and after 400 ms, or 60 ms in a wide fault, the gateway cancelled the calls and handed
them to another gateway. The cancelling stopped the link's search, which once cost 865 ms at 200 × 60. Each second the gateway also searched for
routes that no request needed, for `status`.

`attach` has no other way than to change gateways, and was slow at it: 74 to 165 ms on four cores. It waited for 60 ms of silence, and only
then shook hands with the next gateway, which might be dead too. A gateway that was cut off took 80 ms more to give a piece back. And when no gateway could
serve, `attach` tried one every 20 ms and kept every link: 20 links to 20 gateways after an outage of 5 s, which is a million in the full fleet.

## One way round a cut

A link may pass through any nodes, gateways among them, so it reaches whatever a handover could. A gateway now hands over only while it is fenced, since
servers then refuse it by any route. It hands over to its buddies first, whose links already stand. In virtual time no request at a fence, its lifting or a
swap takes over 6 ms, where a healthy write takes 4.

The same fact ends the tests of routes. A gateway and a server that both report to the leader have a path between them, if only through the leader.
So `status` needs only the reports' ages and the stuck requests. The steady patterns compare its counts with the graph, and passed unchanged.

## Choosing a gateway for `attach`

| option | result |
| --- | --- |
| Send each request to two gateways | Rejected on paper: twice the bytes, for video too. |
| Move any request that is late | Rejected on paper. A slow disk would get every request twice, just when it is behind. |
| Let the link go round, through other gateways | Rejected on paper. It cannot help with a gateway that is dead, and costs a handshake through a stream. |
| **One spare with a standing link, and a change on the link's evidence** | Chosen. It costs a second link and a ping every 400 ms. |

`attach` changes when its gateway is suspect (20 ms, or what its own delays explain) or gives a piece back, and only to a gateway that answers. A gateway gives
a piece back when neither copy has answered a ping for 10 ms. One silent copy is not enough, or each server's death would move every workstation. It asks the secondary as soon
as the primary owes a ping. Any other piece that is refused or has no route goes back after twice `stall-after`: sooner would lose the
hint that replaces a stalled primary.

While it has no good spare it tries the others in turn: four quickly, and then at a pace that covers all in 20 s, inside P4's 30. Meanwhile it insists, and the gateway
keeps the piece and serves it at the heal. Links that it no longer uses close. After the 5 s outage it had 2 links.

The longest request in ms, one value for each trial of `bench cuts`: 12 nodes on four cores of a busy machine, 800 requests a second with video.

| fault | `b0dc396` | now, in turn with that | a spare alone, before sealed detours and their earlier pings | now, at 40 × 12 with small requests |
| --- | --- | --- | --- | --- |
| none | 17, 16, 18 | 17, 17, 33 | | |
| `attach`'s gateway killed | 97, 95, 87 | 29, 42, 35 | 45, 32 | 31, 37 |
| paused | 105, 110, 87 | 40, 42, 72 | 41, 47 | 30, 30 |
| isolated | 113, 226, 186 | 39, 38, 41 | 44, 52 | 36, 36 |
| a gateway cut from every server | 58, 64, 61 | 26, 25, 28 | | 21, 15 |

An earlier set gave 30, 48 and 53 for a pause, and 36, 43 and 64 for isolation. So with video those two are at the goal of 40 ms, or a little over. About 30 ms is
waiting: up to 9 for the ping and 20 for the suspicion. The rest is sending again what was in flight, which may be frames of 4 MiB. The 72 came at the gateway's
resumption, and was not traced.

### Ten milliseconds sooner

We had not tried leaving after 10 ms, because each hiccup of a gateway would move all its workstations, at a handshake and a log entry each. But the pieces can move
without the workstation. They now go to the spare while the gateway is overdue, and come back if it answers before it is suspect. A hiccup costs only the pieces that were in flight, sent twice.

One `attach` with 1,200 requests a second of the editing mix, on three cores and a tmpfs, the two builds in turn. The first figure is the longest time with no reply, and the second the longest request, in ms.

| the gateway is | before | now |
| --- | --- | --- |
| paused | 32 to 34; 36 to 54 | 20 to 24; 25 to 34 |
| killed | 27 to 34; 28 to 33 | 16 to 18; 16 to 39 |
| cut from every node, but not from `attach` | 30 to 33; 39 to 45 | 20 to 25; 23 to 55, and once 102 |

The last row did not change at first, since that gateway still answers its workstations. It was waiting for the primary to be suspect, and now goes by the same 10 ms. The 102 came in a trial whose
requests took 38 ms before the fault. With no fault, gateways forwarded the same number of pieces in both builds, within 0.5%, and made the same handshakes.

`bench cuts` agrees. These are the median and worst of five trials, in turn, at 1,600 requests a second on three cores and a tmpfs.

| row | `eb3fe03` | now |
| --- | --- | --- |
| `control` | 26, 47 | 19, 31 |
| `attach-killed` | 29, 44 | 22, 73 |
| `attach-paused` | 35, 57 | 27, 29 |
| `attach-isolated` | 35, 39 | 26, 32 |

No loss of a gateway cost over 32 ms. The 73, like the 44 and the 57 before, came as the gateway returned, when `attach` no longer uses it. We suspect the processor time that its return takes from the
other nodes, and have not shown that. With eight labs side by side at half their peak, on a machine with other tenants, the quietest of three runs gave medians of 35, 42 and 40 ms, and worst trials of 40, 70 and 103.
Only 2 of its 24 longest stalls came at the fault. In the other runs the controls themselves took up to 365 ms.

## One good gateway among 120

The lap took 24 s only if each gateway gave a piece back at once. One that reached the secondary kept it for 2 s, in the hope of a failover, so a lap of such gateways
took four minutes. A first write was worse: its question to the leader started at the same gateway after each deadline, never came to the last 25, and held 96 links.

| option | result |
| --- | --- |
| Try ten gateways at once | Rejected on paper: ten copies of each write, and ten links. |
| A shorter turn for every gateway | Rejected on paper. The one good gateway may need longer, for a failover, and its next turn is 24 s away. |
| Skip the gateways that the leader hears | Rejected on paper. It would save the handshakes of most outages, but P4 would rest on `down` verdicts. |
| **A gateway that hears no leader does not wait** | Chosen. No copy goes on alone without the leader, and all the gateways that hear it have paths to the same nodes. |

That was not enough. The good gateway gave the piece back too if it needed a detour, and the lap went on without it. So between turns a piece now waits at the last
gateway that hears the leader. Questions keep their place in the lap, and drop their calls to silent gateways. In virtual time, with the good gateway last of 120, a write
is served 20 to 23 s after the cut, with about a dozen links at a time. Before, two of three such stories had no service after 30 s, and all had 45 to 96 links.

## Wrong guesses

- We shortened the lap from 24 s to 20, to leave the last gateway time for a detour and a failover, and it still took 24. A refused piece paused for 200 ms before it tried the next gateway. That is now 100.
- We took a finished handshake for an answer, which the link does not. The new spare was passed over for the gateway that had just been left, and a second loss cost 100 ms.
- With one dead unit, the turn came round to a gateway that was cut off, and the healthy units then waited there for the next turn, 1 s in every 3.
  Going back to a gateway that had served others since it gave a piece back mended 4 runs in 5. Now a piece avoids only the gateways that gave its own unit back.
- We first waited for the secondary to be suspect too. Its ping leaves 10 ms after the primary's, so that was 43 ms in virtual time, against 33.
- We expected a larger send buffer on `attach`'s Unix socket to save wake-ups. With 1 MiB in place of 208 KiB, 1 MiB reads gave 533 to 581 MiB/s against 538 to 607 on four busy cores. It paid only on idle cores, once a stream had two connections. The profile
  of a gateway under `attach` was 46% AES and most of the rest the kernel, with no copy of the gateway's own, so the gain lay in passing replies on unopened.

## Limits

- An outage of 20 s still has each waiting workstation shake hands with every gateway, six a second. It cannot know that none would serve it.
- If one unit has no route anywhere, the workstation keeps changing gateways at the paced rate. Its other units are served meanwhile.
