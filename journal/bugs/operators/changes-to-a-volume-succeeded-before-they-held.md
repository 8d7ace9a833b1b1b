# A rename, rollback or `use-aside` succeeded before it held

**Found by** three independent testers (models), on real processes.

**How it showed.** A gateway was cut off together with a unit's servers. A rename that took a reader off answered 200, and that reader read on.
`rollback` and `use-aside` exited 0 while the island served the data that they had ended.

**Cause.** Each command had to add the wait for unreachable nodes by itself, and most waited only for gateways in reach. Accepting a copy waited for the new copies' servers, but it is the old ones that serve wrongly.

**Fix.** `commitVolume` is pending until every gateway has heard, or every server that may answer. Commands that take nothing from a client, such as `create` and `resize`, are the listed exception.
`accept-loss` and `use-aside` also wait for the servers whose copies are set aside, while a gateway has not heard. `use-aside` prints its way back even if it is pending.

**Test.** Those of `sim/operators/pending_volume_test.go`.

**Cost.** With a gateway and the old copy's server both dead, `accept-loss` acts but says "pending", until one is back, the gateway is removed or the disk is declared lost.
Other waits count removed gateways too. This one does not, or after any removal no `accept-loss` beside a dead server could ever succeed.

**What failed.** At first every set-aside copy counted, also a stale one, which serves nobody. `TestTheWaitForAGatewayEnds` caught that. From level 7 the record says which were not current. Below it all count.
