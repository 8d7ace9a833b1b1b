# The last gateway was fenced beside a drained one

**Found by** an independent tester (a model), on real processes.

**How it showed.** One of two gateways was drained, as in an upgrade. The other lost its links to two servers, and was fenced. Both then failed `/healthz`, so a load balancer had nowhere to send clients.

**Cause.** `followVerdicts` never fences the last gateway, but counted a draining one as open.

**Fix.** From level 7 it also spares the last that is not draining, and each drain of a gateway, or its end, weighs the fences again.

**Test.** The second half of the transcript `policy/testdata/needed-gateway`.

**Cost.** None. It does not hold until `upgrade finish`.

**What failed.** We first had the leader withhold the verdict, as it does [where the others are unfit](only-working-gateway-was-fenced.md). That needs no level, but nothing then named the faulty gateway's port.
