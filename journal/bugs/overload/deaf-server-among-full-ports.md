# A server that went deaf among full ports made clients fail

**Found by** an independent tester (a model), on real processes, while trying to break the [fixes for even overload](overload-drops-healthy-copies.md).

**How it showed.** Four servers' ports passed 2 MiB/s under 40 writes of 1 MiB, and one server stopped receiving. Clients got `EIO` in 5 runs of 8, against none of 6 before those fixes.
If it went deaf just after the overload, they waited 9 s or more, and got `EIO` in 2 runs of 12.

**Cause.** Four of those fixes took a queue, or the memory of one, as a reason not to give up on a partner. A server with a full port suspected nobody, and waited half the `deadline` for a stalled copy.
The leader did not take its word for a stall, nor a machine that still sent for deaf. Requests that had already spent much of their deadline in the queues had no time for that. We did not measure each rule's share.

**Fix.** All four are undone. On real processes they had not been seen to save a copy. A server whose port has lately been full still bears no witness about slow links, which holds up no failover.

**Tests.** `TestAServerThatGoesDeafAmongFullPortsFailsNoRequest` failed 6 runs of 6 with the four rules, and passed 40 of 40 without.
On real processes, deafness after the overload then gave no error in 6 runs, and waits of 0.8 to 4.5 s. During the overload it gave none in 4 runs of 5.

**Cost.** Overload drops healthy copies again, and that can cause `EIO` too. In the fifth run a healthy copy was dropped a second before its partner went deaf, and the unit was unavailable.
In simulation a false `down` did the same in 4 runs of about 150. So this test and `TestADeathAmongFullPortsFailsNoRequest`, which was strict, excuse `EIO` on a unit whose only current copy is on the failing server, and only there.
At first any approval for that server excused errors on all 24 units, which an independent tester (a model) found by reading the tests.

**What remained.** In simulation, with ports of 256 KiB/s, a server that goes deaf 2 s after the overload could be given up 11 s later, when the oldest writes have had `EIO`.
That happened in 45 runs of 124, and the test failed in 3 of 5 before the fixes for overload. We have not found which wait is to blame. `TestAServerThatGoesDeafAsAnOverloadEndsFailsNoRequest` has those sizes. It is a plain test since the later changes for queues, and passed 20 runs of 20. It was not tried again on real processes.
