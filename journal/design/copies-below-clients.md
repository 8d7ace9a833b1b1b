# Copies take what clients leave

## The problem

A trial of b302a5a5 found that a dead server's units stayed on one copy for 2 to 7 hours, and a rack's for nearly 10 at 12 TB a server.
Fixed budgets set that pace: 200 MiB/s for a sender is 7% of a 25 Gb/s port, and 8 GiB/s for the cluster is 0.7% of all ports.
They could not simply be raised, because nothing else protected the disks. The [window](cascading-moves.md#pacing) saw only the network.

## The rules

`fair.Background` is the lowest class of the [clients' scheduler](overload.md#fourth-try-the-scheduler-as-built). It uses the same rule for a window, and the same gauge of delays.

1. **A window for the ports** has a target of 0.5 ms, below any client's. With no client at either end it is 10 ms.
2. **A window for the disks** covers a chunk from its read until it has landed. Its target is twice the least time seen, and 5 ms.
3. **A window smaller than a piece is kept by resting.** That replaces three timers, which kept several senders from making a queue together.
4. **A unit on one copy claims a quarter** of what either server carries, [as before](rebuild-pace.md), but not in a queue of over 120 ms.
5. **Scrubs, merges and the check of a replaced copy have no window.** While a client is delayed they rest for three times as long as they worked. They pay for the blocks that a chunk holds.

The four `copy-rate-*` settings remain as caps, at 1 TiB/s. The first entry of format 6 lifts them, unless an operator has changed one, so that all managers do it at one point of the log.

The planner has three more. Any other move pauses to give its slot to a unit on one copy. Written units go before empty ones.
And a server that returns during its rebuild still gives up each copy of which it holds under half, by the sizes that the leader asks for anyway.

## Results

Labs had four cores of a busy machine, and each figure is one run. "Before" is ed4b5469.

| | before | after |
| --- | --- | --- |
| One resync, idle; beside small requests; one move, MiB/s | 196; 196; 185 | 554; 682; 600 |
| Those requests' p99 without and with the resync, ms | 6.9, 7.2 | 7.0, 7.4 |
| `moves-4k`: spare rate used; p99 ratio | 79%; 1.1 | 87%; 1.5 |
| `moves`, whose target is 70% | **58%**; 1.4 | **56, 62%**; 1.2 |

| rule | alone |
| --- | --- |
| The disks' window | A write behind a move's target disk waits 18 to 37 ms, not 76, and the move takes as long (simulated). |
| Paying for the blocks held | At 8 MiB/s, 512 sparse chunks are freed within 40 s, not 66. A read still counts as 64 KiB against a cap. |
| A target of a quarter of the usual queue, if that is more | `moves` rose from 51%. |
| No claim at one end that delays light clients at the other, beyond a sixteenth | In the simulated `flood-kill`, streams are 54 to 159 ms late (12 runs), not 75 to 1,324 (7). |
| Going on after a new disk | 48 units were whole within 9.4 s, the script's first look. The trial had 59 to 64 s. |

`bench fleet --parts rebuild,rack` is a scale model: 1 MiB stands for a unit of 32 GiB, and ports are a 400th of 25 Gb/s. Disks are not scaled, so hard disks would take longer.
Among 24 servers, on the first build, 12.3 TB took **7 minutes** at full size, and a rack of three with 36.8 TB took **33**. Editors' p99 rose 1.75 and 1.78 times, and no verdict or error followed. The last build gave the server 6.7 minutes and 1.65.

## What failed, and our wrong guesses

- **A second set of slots for rebuilds** let twice as many moves run as an operator allows. Pausing the others keeps the caps true.
- **We thought that a rebuild's share must shrink for a stream that is behind.** Five forms of that left the rebuild 12 to 19% of a full link, or streams a second late. 879af922 is the last.
  The cause was that each of five senders claimed a quarter of its *own* port, which is more than all of the returning server's.
- Passing the forwarded writes' delay on to heavy clients gained nothing: 101 to 1,230 ms.
- A piece of a quarter of the window looked like a queue on a path of 5 ms, which it filled to 42%. Pieces are now sized by time.
- **We thought that an idle resync needed no least window.** Among six servers, behind 256 KiB/s, it then gave way to the links' probes: 16 MiB took 108 to 117 s, not 84 to 87 (simulated).
  Its story had meanwhile been cut to two servers, which hid that. It now runs with both. With six, the port is found slow in about a quarter of the runs, and a rebuild ends sooner.
- **The disks' window first ignored the forwarded writes**, though a chunk waits behind them twice. With four units' backlogs in a port of 10 MiB/s, a lab's resync of 128 MiB took over 100 s, not 39.
  Now it grows with them, and that takes 46 s (one run each). Growing it from the first byte made a throttled writer wait over 600 ms in 1 simulated run of 30. From 6 MiB on, none of 300 did.
- Without the fixed rate a refill that lacks room fails within milliseconds. A look once a second for damaged files to clear then never met it.

## Not shown

**A rack of 20 has not been measured.** With 400 servers on 32 quiet cores, creating the model's 70,000 units failed. With 100, the editors' p99 was 14 and 18 s *before* the rebuild began,
and the lab used about 14 cores. The server then took 34 and 115 minutes, the second with 392 client errors, and a third run, which included the rack, did not end in 230 s. Nor did any of three with fixed rates.
On four cores the same model had a p99 of 0.27 s before and 8.7 s meanwhile. Three causes have [since been found](../bugs/overload/hundred-narrow-ports.md), and one run in two then all but rebuilt a rack of 20. The model can still collapse.
