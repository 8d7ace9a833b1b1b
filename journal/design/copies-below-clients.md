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
