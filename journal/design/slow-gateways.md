# Slow gateways

A gateway that stuttered, or whose port was narrow, got no verdict. `attach` leaves a gateway that falls silent, but nobody was told, and a load balancer went on sending it new clients.

**It gets the verdict `slow`, and no fence.** A fenced gateway hands its clients' requests to another, through the same process and the same port, so a fence would only add a hop.
Its `/healthz` fails, and its answers to heartbeats tell `attach` to change to its spare. Neither happens unless another gateway is fit. The brake is that of fences.

The gateway finds it for itself (`gateway/speed`), as [a server does](slow-servers.md), and by comparison with three servers. Other gateways may be idle, or absent.

| | rule | why |
| --- | --- | --- |
| Pauses | Two of 50 ms in each of two watches of 2.5 s, while two servers have none of 20 ms | Where processors are short, or a whole host stops, the servers pause too. |
| A port | Requests are late for 0.4 s at under 50 MiB/s, one echo is slow, two servers pass a trial at ten times that rate, and growing bursts cannot treble it | The last test tells a narrow port from distance, slow disks and a light load. It adds to the clients' queue, so it comes last. |

## What failed

| first try at the port | what showed it |
| --- | --- |
| Time bare connections, which no late process slows | A port with a queue for each connection, as under fq_codel, lets them straight through. |
| Time small echoes on the clients' connections | Some connection is always idle for a moment, and one quick echo cleared the port. |

## Figures

On real processes, on four cores of a busy machine:

| row of `bench cuts` | verdict | longest request, ms |
| --- | --- | --- |
| `attach-stutters` | After 7.1, 7.2 and 8.6 s | 70, 38, 101 |
| `gateway-narrow`, with a plain client, at 10 and 4 MiB/s | In both, within 10 s | Its client stays. |
| `attach-narrow`, the same | None | 272, 931 |

In the first and the last, `attach` left at the first silence, before any verdict. The narrow port was then idle, and so was never doubted. (Those two trials had the first rule for ports.)
So the verdict shortens no first stall. It moves the workstations that never meet a silence: in `TestAGatewayWithANarrowPortIsNamedAndLeft` a read goes from 67 ms to under 25.

**A port that only writers fill can go unseen.** Their queue is then before the gateway, in which nothing is late. The test first used writers, and so failed in about one run of ten. It now uses readers.
The remedy is a doubt from the front end, when a write's data is slow to arrive.

**Not built:** that, and a test in CI of the rule for pauses. The simulation does not stop a paused node's timers, and on a starved machine the servers rightly refuse to bear witness.

## A gateway that is short of processors

A gateway that was stopped for 4.5 ms in every 5 kept a tenth of a core, in pauses too brief to count. Its plain clients fell 21 s behind in 20 s. It had no verdict, and `/healthz` went on inviting more.

**It is now also slow if most of its requests wait over a second, and it loses a quarter of each watch to late wake-ups, while two servers never pause.** `/healthz` then fails as for the other two rules.

| option | why not |
| --- | --- |
| Fail `/healthz` on the oldest request's age alone | On paper. One unit with no route, or slow disks, would fail every gateway at once, and a load balancer would then refuse all reconnections. |
| Count wake-ups that are 2 ms late | Longer pauses leave fewer wake-ups to count, so no one number fits both 2 and 45 ms. |
| Look at the pauses whenever clients are behind | A gateway with a narrow port would never get round to testing it. So the wake-up that begins the look must be late itself. |

In that lab, most requests in the gateway were over a second old after 3 s. The rest of the backlog, up to 20 s, stays in the clients' sockets, where the gateway cannot time it.
Plain clients that are connected still stay, and still fall behind. `attach` leaves by itself.
