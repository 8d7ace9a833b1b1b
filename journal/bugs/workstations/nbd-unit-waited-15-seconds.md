# `causeway-nbd@` waited 15 s, and not an hour

**Found by** a model that compared the manual's pages with the units. Then an independent tester (a model) saw XFS get `EIO` in an outage of 25 s.

**Cause.** Only `attach` had a deadline of its own. A plain client had no way to ask for one.

**Fix.** The export `VOLUME/TAG/wait` waits at least an hour, and the unit opens that. Raising the cluster's deadline would have changed every other client's too.

**Tests.** `TestAClientThatAsksToWaitOutlastsAnOutage`, and the outage in `TestWorkstationKeepsItsFiles`.

**Cost.** A gateway holds such requests, and their memory, for that long. Gateways must be upgraded before workstations that use this unit.
