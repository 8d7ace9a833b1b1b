# A read polls the gateways while the managers are late

## The problem

A read that is not [informed](informed-clients.md) fetches the managers' receipt first. After 10 ms at the gateway and 20 ms at the primary it [went on without them](gateways-make-the-rounds.md#going-on-without-the-managers), and met no witness at all.
If every copy had been reverted with its memory, it got old data. A hiccup of the managers was enough, and ca46262b had waited 100 ms.

## Options

| option | what it showed |
| --- | --- |
| Wait longer | It moves the limit, and stalls every viewer that long whenever the managers pause. |
| Never read without the managers | A unit that is cut off with its gateway must be served, and so must clients with most managers dead. |
| Ask most gateways, as an only copy does | Only the writer's gateway has the receipt, so a majority need not include it. To give it to most gateways would add a round to each write. |
| Ask only the owner's gateway | A reverted server does not know who the owner is. |
| Poll the gateways once, as the outage begins | The snapshot may have been taken after that poll. |
| **Poll every gateway for each read** | Chosen. One poll serves all the reads that wait at a server. |

## The rule

`member/canvass.go` has the argument. A poll that every gateway answers replaces the managers, with no clock. A gateway that has restarted answers too, but has forgotten, and a new one is not asked. So each answer names the newest gateway that it knows of, and a poll is complete only if the server knew of that one.

After an incomplete poll, the read waits for the managers as a write's receipt does, for the first 200 ms of the outage. From then on it goes by the gateways that answer.

**What remains** needs the managers out of reach for 200 ms *and* the writer's gateway silent or restarted. Every node that knew of the write is then away. The reader's gateway and the copies see the same messages as in an outage with no later write, which must be served.

Writes do not poll. One that reaches reverted copies is [found out](../bugs/copies/a-write-hid-a-revert.md) by the managers' late answer.

## What it costs

Nothing while the managers are prompt. In the simulation, paused managers still cost every request under a frame (`TestPausedManagersCostUnderAFrame`). With a gateway silent as well, the first reads stall for 200 ms, and later ones for under 10 ms.

At first only a read began a poll. The first read after a second without managers then waited 100 ms more for a dead gateway, which `TestAnOnlyCopyServesWithEitherQuorum` caught. An outage that has lasted 100 ms now begins one by itself.

Polls keep the pace of servers' rounds, so all servers together call each gateway under 50,000 times a second. Among 400 servers a read waits up to 8 ms for its poll. Those two figures are calculated, not measured.
