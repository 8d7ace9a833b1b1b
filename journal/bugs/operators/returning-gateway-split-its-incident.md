# A returning gateway's errors went into a second incident

**Found by** `TestAnIncidentSaysThatItLacksTheErrorsOfAGatewayThatDied`, which failed 13 runs of 150.

**How it showed.** A gateway was cut off for 15 s. Its incident had no error, and a second one had that error and no cause but an unserved unit.

**Cause.** The gateway reports its stuck requests as soon as it is back. If the leader looked before the verdict was lifted, the first incident had not turned yet, and the outage named only the unit's server.

**Fix.** An outage also goes with a standing fault of a gateway at which requests are stuck. It costs nothing.

**Tests.** `TestRequestsStuckAtAGatewayGoWithItsIncident`. The first test, unchanged, then passed 300 runs of 300.
