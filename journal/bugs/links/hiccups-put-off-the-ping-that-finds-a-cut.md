# Hiccups put off the ping that finds a cut

**Found by** a model that traced stalls on 48 busy machines. The last gateway missed its ping 204 ms after a cut.

**How it showed.** In a simulated fleet, servers of three racks pause for 100 ms. A write across a cut just afterwards took 278 ms.

**Cause.** A node of a large fleet pools other servers' delays, and waited half of that excuse, up to 250 ms, before it even pinged a quiet link. The search for a detour waits for that ping.

**Fix.** A node already has a budget of needless pings: one for 32 calls, and four a second. Within that the wait is now at most 20 ms. The same write takes 75 ms.

**Test.** `TestACutJustAfterOtherRacksHiccupsIsFoundSoon`.

**Cost.** Up to that budget of pings. [Searches and wrong drops](../../design/one-decision-for-a-lost-server.md#what-each-step-gains) did not rise in the simulation.
