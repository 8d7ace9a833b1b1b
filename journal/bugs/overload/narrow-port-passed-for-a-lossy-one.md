# Of two equally narrow ports, one passed for a lossy one

**Found by** a developer (a model), when `TestEvenlySlowServersBlameNobody` failed once in a run of all tests. Its case of narrow links and one unit then failed in 18 runs of 960. It came with [the test for lossy servers](../links/lossy-rack.md), and was never released.

**How it showed.** Every server's port carried 1 MiB/s, shared fairly among its connections, and a writer overloaded two of them. The leader let one go on without the other.

**Cause.** Witnesses exchange 128 KiB with both servers, and a second is allowed. On such ports that takes about a second, so one server could just pass while the other just failed.
A failure does not count if the port is full, but that is judged by a new connection, which a fair queue lets through at once.

**Fix.** A server counts as fit only if some witness got the body back in a quarter of the time.

**Test.** `TestOnlyAServerWithTimeToSpareOutcarriesItsPartner` has the rule. The simulated case failed in 1 run of 2,000 after it. That run's logs were not kept, and 1,440 runs that kept theirs all passed.
It may be [the open bug of overloaded ports](overload-drops-healthy-copies.md). `TestALossyRackCostsNoRequestAndGetsNoOnlyCopy` passed 64 runs of 64. This was not tried on real processes.

**Cost.** A lossy server is not dropped by this rule while its partner needs over 250 ms for 128 KiB.

**Wrong guesses.** We took it for a stalled follower, but no copy had run out of patience. A bisection blamed the first commit that it could, because 400 runs of an earlier one had passed by chance.
