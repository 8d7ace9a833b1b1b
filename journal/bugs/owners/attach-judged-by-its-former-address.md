# An attach was judged by its former address

**Found by** an independent tester (a model), on real processes.

**How it showed.** A volume's writers were two networks, and a workstation moved from one to the other. Removing the second needed no `--force` and fenced nobody. Through a gateway that was cut off, its later write replaced a listed writer's.

**Cause.** The log was told a writer's address and certificate again only at a change of gateway or a renewal, and only once.

**Fix.** Each heartbeat's answer says how the gateway sees the `attach`. The `attach` remembers what the log was given for each writer, and tells it again until the two agree (`gateway/record.go`).

**Test.** `sim` `TestAnAttachIsJudgedByItsPresentAddress`, which fails without the fix.

**Cost.** Each heartbeat's answer carries the caller, and a change of address takes one log entry for each writer. Not measured.

**What was not done.** Binding a writer's pass to its address and certificate would close the gap below, but a writer could then not move or renew without a leader.

**What remains.** Until the `attach` reaches a gateway that hears the leader, the log has the former address. A change of access in that time fences by it, and names the gateways that have not heard. `TestKnownIssueAnAttachThatMovesWhileCutOffIsJudgedByItsFormerAddress` shows it.

**Why that stays.** The managers get the same messages whether or not the `attach` has moved behind the cut. So they either fence every `attach` that might have, which cuts off writers that keep their access, or none.
The gateway gets the same messages whether or not the lists have changed. So it either stops every writer that moves while the managers are away, or none. Both would be new errors for clients that did nothing wrong.
One course was not tried: servers that have heard could pass the signed lists to a gateway, and have it judge its pieces again. That would cover the moment after a cut heals, but not servers that are cut off too.
