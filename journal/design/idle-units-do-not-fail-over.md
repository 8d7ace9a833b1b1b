# Idle units do not fail over

**The problem.** When a server fell silent, every unit that it shared asked the log to go on alone, and rejoined on its
return. At 10 PB a rack has over 30,000 units, of which clients use a few hundred at any moment. A prototype's lab of
400 servers and 120 gateways stalled requests for 5,280 and 3,985 ms at a rack's loss, and over 2 s at its return. With
idle units left alone it took 164 and 113 ms, and 380 and 355. The old throttle held nothing back below 32 units a pair,
and a fleet's pairs share fewer.

**The rule.** A unit that takes no request while its partner is away keeps all its current copies. So its request is held
(`server/idle.go`), and is never sent if the partner answers first. It is sent when:

| event | why |
| --- | --- |
| A client comes to the unit | At once, ahead of all the others |
| A command changes its volume, or revokes a credential | Such commands wait for every server that a unit counts |
| The absence has lasted 30 to 60 s, drawn for each pair | It bounds the price below, and spreads a rack's requests |
| The survivor is stopped cleanly | So only a crash pays that price |

All but a client's go 256 at a time for each pair, 100 ms apart.

**The price,** which [deferred drops](deferred-drops.md) have since removed. A survivor that crashes within that minute cannot show that its disk is not old, so its idle units wait for
the absent server, or for `disk-lost`. [That was once fixed](../bugs/copies/idle-units-went-alone-late.md), when the
window was 2 s. They also wait if most managers are lost in that minute, which an independent tester (a model) pointed out. Small clusters keep that fix: up to about 500 units, failing all over costs the log milliseconds, so
nothing is held. One approval for each survivor would remove the price, but hedged reads rest on what it would change.

**Measured.** 400 servers in 20 racks and 120 gateways ran as processes on 32 AMD EPYC cores, in a tmpfs, with 324,000
units of 32 GiB. 120 clients sent 2,400 requests of 4 KiB a second to 4,320 of those, 30% of them writes. One rack was
isolated for 4 s. The builds took turns. The new one, 1352f6d9, also has the gateways' rounds and the incremental ring.

| | ca46262b | 1352f6d9 |
| --- | --- | --- |
| Units that failed over | 32,183; 32,425; 32,003 | 357; 348; 345 |
| Longest stall at the loss, ms | 4,977; 1,951; 5,182 | 131; 107; 111 |
| At the return, ms | 2,685; 567; 2,344 | 918; 840; 1,686 |
| CPU beyond the load's, s | 272; 186; 258 | 84; 86; 100 |
| Stolen, s | 41; 1; 5 | 2; 2; 3 |

The loss misses its 100 ms narrowly. **The return misses its 150 ms by far,** and is worse than the release's best run. With
so few rejoins left, we took it not to be the units' work. [That was wrong](a-racks-return.md).

**This change alone,** against its parent 7a85aa07, on 8 of those cores with nothing stolen: 40 servers in 4 racks, 6
gateways, 32,000 idle units, and 500 requests a second.

| | without | with |
| --- | --- | --- |
| Units that failed over | 16,072; 16,073; 16,074 | 73; 70; 72 |
| Longest stall at the loss, ms | 409; 412; 274 | 79; 91; 108 |
| At the return, ms | 877; 412; 489 | 48; 30; 62 |
| CPU beyond the load's, s | 30; 23; 21 | 10; 10; 11 |

**What failed.**

- *Only clients wake a unit,* as in the prototype. We ran the simulations with the size limit at zero, so that every story
  held its idle units. Releases, renames, limits and revocations then failed or stayed pending for up to a minute after a
  server's death, and snapshots waited for dead primaries. With commands waking units, the stories of operators, owners,
  restores, initiators and hedges pass in that mode, as do the random and aimed seeds. Those that time an idle unit's
  failover cannot.
- *A command sends its volume's requests at once.* A first write changes the volume's owner, so a write beside 8,000
  idle units then took 2 s (`TestAWriteDoesNotWaitForTheTakeoverOfOtherUnits`). They now take turns, behind the clients.
- *Rollback was missed,* since its check asks the primaries before anything changes. The same tester found that.
- *Waking only the requests that are held at that moment* missed a partner that was found silent just afterwards.
- *Delaying idle requests by half a second,* in the prototype, only moved the burst.
- *Counting held units as `degraded`* would have hidden how many have really failed over. They have a field of their own,
  and count as on one copy wherever people read it.

**Tests.** `sim/copies/idle_away_test.go`.
