# Windows starved clients among machines that hiccup

## The problem

In the fleet's run, clients of gateways that had lost a core to their host fell 26 s behind with no fault. We blamed the cap on clients' segments.
A twentieth of the fleet did the same, by 23 to 34 s, and now had [a breakdown](../../design/where-a-requests-time-goes.md). These are ms, for writes at its worst gateway, whose machine lost about 2.7 of 4 cores:

| writes that took | in the gateway's queue | in the network | at the server |
| --- | --- | --- | --- |
| 128 to 256 ms | 18 | 73 | 66 |
| 1 to 2 s | 1,157 | 118 | 150 |
| 4 to 8 s | 6,784 | 122 | 183 |

So the slow ones met the same network as the others, and waited for their turn. The gateway served its whole load in most seconds, with half of a core.
A window shrinks while its pieces wait for over 60 ms in ports, and a wait for a processor looks the same. But that wait does not shrink with the window, which so fell to one block.
A client that needed ten requests in flight then had two.

## The rule

Once light clients' requests of up to 16 KiB usually wait 15 ms, on a path or on all, they have a window of their own, with a target of 200 ms. That is under the 250 ms at which a node counts as behind a queue.

In outline (`fair/hiccups_test.go`), with 75 clients of 35 to 300 requests a second each way, 20 servers and two seeds, the latest request took:

| each message's mean wait, ms | before, s | now | with no window at all |
| --- | --- | --- | --- |
| 20 | 0.37, 0.38 | 0.37, 0.38 | 0.37, 0.38 |
| 40 | 1.7, 3.6 | 0.80, 0.70 | 0.80, 0.74 |
| 60 | 13 of the run's 15 | 1.0, 1.2 | 1.0, 1.1 |
| 100 | 14 | 1.9, 3.5 | 2.0, 1.8 |

Small requests that overload ports of 1 MiB/s made a queue of under 600 ms, against 824 with the old target. Most of it is the pieces that stalled lines send with no window.

| option | why not |
| --- | --- |
| The longer target for all light pieces | Streams that meet at one port would then hold quiet volumes up for 200 ms. |
| The least recent delay, as in CoDel | Argued only. A real queue then swings between the old target and whatever is forgiven, so it is no better than a constant. It also fails where every piece is late. |
| A base that rises while a window is at its floor | Many senders on one narrow port would raise each other's. |
| Leaving out the gateway's own pauses | They are only part of it. The tunnel's and the server's cannot be seen. |

**A lab did not show it.** A gateway that was stopped for 84% of the time, in spells of 80 ms, fell only 0.8 s behind: its requests wait unread, and then cross in one go.

## Heavy clients

On a nearly idle cluster, an editor of 5 MB/s ended 46 s behind. One hiccup had made it heavy. Hiccups also keep some light client delayed, so its target was 0.5 to 2 ms, against a jitter of 5 to 30.

A sender now follows the median delay of small requests at servers that have no heavy client. Four times its excess over 2 ms is added to heavy clients' targets, up to the light ones' 60.
In outline, on ports of 100 MiB/s, with two seeds each way:

| each message's mean wait, ms | a stream that began 3 s behind, 15 s later: before | now | a greedy client's MiB/s, reading; writing: before | now |
| --- | --- | --- | --- | --- |
| 0 | On time | On time | 350; 185 | 342; 185 |
| 2 | On time | On time | 150; 14 | 323; 180 |
| 5 | 10 to 12 s behind, if it writes | 0.09 s | 8; 4 | 199; 127 |
| 10 | 18 to 20 s | 0.15 s | 1; 0 | 103; 70 |
| 20 | 20 s | 0.3 s | 0; 0 | 52; 35 |

From 5 ms the greedy client now gets all that its depth allows.
With waits of 50 ms a writing stream still fell behind, so the 60 ms itself now grows to twice that median, up to 200. The median counts one sample in 50 ms, and takes 5 s to get that far.

## Leaving floods alone

The first forms always kept small requests apart, and added twice the whole median. Over 30 seeds, floods left streams as late as before. But `TestFloods/backups` and `copies` failed on their one seed.
Those two rows leave a stream over 500 ms late on 10 to 20% of seeds, with or without the small windows: a writer of depth 2 needs nearly all that its ports can give. So any change at all may flip them.

The failure did show a real fault. A shallow flood is light for its first second, and its queue passed for hiccups, which then excused it for as long as it lasted. Hence one sample in 50 ms, and the two thresholds.
Without hiccups the rules now do nothing, and those two rows give the same figures as before.

## Reviews

That gateway also spent 23% of its CPU on reviewing its thousand pieces every 5 ms. The rest between reviews now grows from 500 pieces, to 15 ms at 1,500.

## On machines

At the same 45,000 IOPS with video, 27 machines then had a longest wait of 177 ms, and nobody behind. But their hosts were far quieter, and the new volumes were better spread. So only the outline shows this fix alone.

## What is left

Waits that stay above 200 ms still starve clients.
Jitter is not learnt while every server has a heavy client, and what was learnt then fades. So a backup that runs through all servers for minutes still crawls among hiccups.
