# Managers that could decide nothing looked healthy

**Found by** an independent tester (a model), with both followers' file systems frozen.

**How it showed.** No new client could write. Every health check passed, no alert was pending, and `status` said 0 unavailable.

**Cause.** A manager with a hung disk still answers heartbeats. The consensus loop knew of the stall, and told nobody. No alert used the health check.

**Fix.** A disk that finishes nothing for 5 s, or is full, fails its manager's health check and shows as `stalled`. An idle disk gets a byte to sync every 5 s.
A leader that commits nothing for 5 s fails its own, and counts every unit as unknown. `CausewayNodeUnhealthy` fires for any node that fails its check for a minute.

The first probe made an existing test fail, and so showed a twin: while a leader's disk had a backlog, its questions waited with its proposals.
With that disk hung, `status` said that no manager answered. Confirmations now have a queue of their own.

**Tests.** `TestManagersWithHungDisksSaySo`, `TestStatusAnswersWhileEveryManagersDiskHangs`, and the alerts' own test.

**Cost.** One sync every 5 s, to a file named `probe`. The new alert also fires for a gateway that stays fenced or drained.
