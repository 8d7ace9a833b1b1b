# The only working gateway was fenced

**Found by** an independent tester (a model), on real processes.

**How it showed.** A switch dropped packets of over 4,000 bytes between one rack with two gateways, and the rest. The third gateway reached every manager and a current copy of every unit.
It was fenced for missing that rack's two servers, and handed its requests to gateways that it could not reach. Nobody was served, and `status` offered `accept-loss`.

**Cause.** Reports are small, so the other two gateways were not `down`. The log counted every gateway that is not `down` as a way in.

**Fix.** The leader gives a gateway its verdict, and keeps it, only while another in service may stand in: one that does not report that only small packets pass,
and has not for a whole window lacked a route to a server that the accused reaches (`policy/fences.go`). Otherwise the gateway goes on by detours, and `status` has a note.
A gateway that has not reported may stand in, so a new leader lifts no fence for want of reports. This needs no level, since it only changes what the leader proposes.

In the tester's script the gateway was then never fenced, its clients waited at most 2.6 s, and `status` pointed to the MTU.

**Test.** The transcript `policy/testdata/needed-gateway`.

**Cost.** A broken gateway keeps its clients while every other lacks some route, and for `calm` afterwards.

**Not taken.** On paper, we first counted no gateway that an `ambiguous` verdict holds. But one cut rack holds every gateway, and a broken one could then never be fenced.
