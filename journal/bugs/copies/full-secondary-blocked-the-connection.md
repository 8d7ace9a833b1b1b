# With no leader, a full secondary stopped every unit of the pair

**Found by** an independent tester (a model), on real processes. It came with the fix in [full-secondary-stopped-reads.md](full-secondary-stopped-reads.md), and was never released.

**How it showed.** The managers had no quorum, and a secondary reached its `capacity` behind a long queue of writes. A volume that took no part gave `EIO` for a read and for an overwrite.

**Cause.** The secondary kept the change for which it had no room, and all after it, unanswered. They count against the memory of the connection, so at 64 MiB it stopped reading from that primary.

**Fix.** A server counts what all its copies keep so. A bound for each unit would not do, since any number of units share a connection.
Past half of what would stop a connection, and with no leader, a copy that keeps changes refuses them and closes its session. With a leader nothing changes, since the log ends the wait.

**Test.** The transcript `held-back`, which fails without the refusal.

**Cost.** A unit whose changes were refused has unequal heads. It serves nothing, not even reads, until a leader is back, though room may return sooner. Speed was not measured.

**A leader that cannot commit** [counts as none](../operators/hung-log-passed-for-a-leader.md). The tester's script passes with two managers' disks hung in place of their deaths.
`TestAFullSecondaryStopsNoOtherUnitWhileTheLogHangs` has that case. It also found [a twin at the primary](../overload/writes-with-no-session-held-a-gateways-connection.md).

**A test that had weakened.** The same tester found that no transcript failed any more when the handover's time limit was removed.
`deposed-primary` now has an old primary that answers but never finishes, and fails without the limit.
