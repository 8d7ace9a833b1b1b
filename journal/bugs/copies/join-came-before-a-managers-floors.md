# A server joined before a returned manager's floors were read

**Found by** a developer (a model), by reading [the previous fix](returning-managers-floors-were-not-asked-for.md), and shown in the simulation. It was not run on real processes.

**How it showed.** One manager alone had heard of a write. It started again 0.1 s before both copies did, on old disks, and old data was served.

**Cause.** The leader asked for floors about once a second, and a server reads its floors only as it joins.

**Fix.** The leader asks every manager before it admits a server that has a used disk.

**Test.** `sim` `TestAServerThatJoinsJustAfterAManagerReturnsIsHeldToItsFloors`.

**Cost.** One call to each manager for each start of a server. While a manager is away, that start takes 0.5 s longer.

**What remains.** A manager that does not answer then is not heard: `TestTheOnlyManagerThatHeardOfAWriteIsAwayAsItsCopiesArePutBack` was then expected to fail. A later fix made it pass.

No rule closes that and keeps the promises. Take two runs. In both, one manager is cut off from the others together with all servers and gateways, and then all of those lose power.
In the first, nothing was written meanwhile. In the second, a write was acknowledged, and the disks of the servers are put back to before it. Then all but that manager start.
Every disk and every message is the same in both runs, so the cluster does the same in both. It must serve in the first, since most managers and both copies are there. So it serves old data in the second.
Only a change to the runs helps: to wait for every manager stops all restarts while one is dead, and to acknowledge only what most managers have heard of stops all writes while they are away. Neither was built.
