# Surviving a gateway with the system's own initiator

## The problem

An initiator that logs in at a gateway's portal lost its disk for as long as that gateway was down, and every upgrade stalled it.
A gateway that was cut off answered `BUSY`, which initiators repeat on the same path for ever.

## What was weighed

A prototype ran Linux 6.12 and open-iscsi 2.1.8, with default time-outs, against unchanged gateways. These are its longest stalls, in seconds.

| the gateway is | keepalived alone, 5 runs | mocked redirects alone, 3 runs | dm-multipath, reads only, 2 runs |
|---|---|---|---|
| killed | 2.1 to 4.1 | 2.1 | 5.1 to 5.2 |
| gone with its machine | 3.6 to 7.1 | 12.2 | 15.3 |
| paused | 7.2 to 8.2 | | |
| cut from every node | 7.2 | 1.3 to 1.4 | over 45, once |
| drained | | under 0.15 | |

**Floating addresses and redirects were both built.** They keep one session, so the rules for owners stay as they are: the next login fences the old
session, whoever holds the address. Multipath stalls longer, needs a new case in those rules, and desktop Windows has none.
VRRP is not built in, since it needs privileges, and a cut-off gateway cannot hear the log anyway.

## Choices

- A session is sent away by asynchronous message 3, with no time to wait. A bare close cost 2 s more. A request to log out would free a mounted volume.
- Only a session that has stood still for a second is sent away from a cut-off gateway. The others may be served now, and unable to log in again.
- `/serves` is not `/healthz`, which also fails for a fenced or slow gateway. Its first version failed for an idle gateway whose routes were all detours,
  since nothing had looked for one. It now looks.
- The check lowers the priority and does not give the address up, so a fault of all gateways moves nothing.
- An address goes home after ten passed checks. That costs a second stall. If it stayed, each rolling upgrade would leave all initiators on half of the gateways.
- An owner that had reconnected and not written stayed the owner after its logout, which every upgrade would now bring about. A system's initiator keeps its ISID
  when it recovers a session. So the log keeps the owner's ISID, and the logout of a session that resumes it frees the volume. NBD has no such mark.

## Measured

`guest/floating_test.go` runs the recipe from the documentation, with real keepalived in namespaces, under a guest's ext4, and then fsck.
Two runs on a busy machine, with the recipe's time-outs, gave no error and these stalls:

| the gateway is | at the fault | at its end |
|---|---|---|
| drained | 149, 126 ms | 20, 18 ms |
| killed | 89, 143 ms | 51, 25 ms |
| paused | 6.4, 6.3 s | 2.3, 2.1 s |
| cut from every node | 1.9, 2.3 s | 45, 18 ms |
| unplugged | 2.1, 1.6 s | 98, 18 ms |

In that test a check must run as root: in a namespace with one user, keepalived cannot drop its groups, and then counts every check as passed.

## Limits

Windows, macOS and ESXi were read about, and never run. Twice, a relay accepted a connection and closed it before the login, and Linux never recovered
that session. So every login gets a status, and the documentation warns of balancers.
