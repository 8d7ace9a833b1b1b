# A server joined before a returned manager's floors were read

**Found by** a developer (a model), by reading [the previous fix](returning-managers-floors-were-not-asked-for.md), and shown in the simulation. It was not run on real processes.

**How it showed.** One manager alone had heard of a write. It started again 0.1 s before both copies did, on old disks, and old data was served.

**Cause.** The leader asked for floors about once a second, and a server reads its floors only as it joins.

**Fix.** The leader asks every manager before it admits a server that has a used disk.

**Test.** `sim` `TestAServerThatJoinsJustAfterAManagerReturnsIsHeldToItsFloors`.

**Cost.** One call to each manager for each start of a server. While a manager is away, that start takes 0.5 s longer.

**What remains.** A manager that does not answer then is not heard: `TestTheOnlyManagerThatHeardOfAWriteIsAwayAsItsCopiesArePutBack` is expected to fail.
The others see the same as after a power cut. To wait for every manager would stop all restarts while one is away.
