# A write that was given up landed on a later one, on a shared volume

The manual admitted this, and an independent tester (a model) showed it on real processes: a client gave a write up and wrote the block again on a new connection, while a proxy held the first or its connection stayed open.
The old write landed last.

## Cause

A new connection only asked whether the earlier ones of its identity were alive. A proxy answers for its client, and a write that arrives late looks like one that was sent late. No probe can help.

## Fix

The [roster](lost-sharers.md) lists a shared volume's plain connections. A writer's first write replaces the earlier ones of its identity: they are fenced and count as lost, and only an open connection can get a new generation.
The write carries that fence to its unit. A writer with no earlier connection needs no entry in the log for it. The challenges between connections are deleted, and with them their
[overload](../overload/swamped-by-one-identity.md). Connections on `attach`'s port are now plain on shared volumes too, since a proxy can stand before a port.

| option | why not |
| --- | --- |
| Replace at the handshake | A look, or a migration's target, would stop the writer. |
| Replace only connections that have written | The write that was given up may be the first. |
| Let no fenced connection renew | A fence for any other reason would then be final. |

A migration's target is older than a source that reconnects meanwhile, so it is replaced before its guest arrives. One that has never written is therefore [hung up on](migrated-guest-refused.md), and not refused.

## What is left

A client that has two connections, gives up the first write of the later one, and goes on with the earlier, sends the same bytes as a migration whose source writes while its target is open.
That write can still land late, unless its connection is [found closed](look-alikes-that-differed.md). Gateways do not offer multi-conn on writable exports. Different identities are not ordered either.

## Tests

Those in the simulation's `replace_test.go`. Tests that expected several connections of one identity to write side by side now give them tags, or expect `EPERM`. The load generator tags each client of a shared volume.

## Cost

Each fio job, and each client behind a proxy, needs a tag. A connection that follows another waits for the leader at its first write, and for the fence to reach the unit's primary. That was not timed.
The log's state and three calls gain fields.
