# Nodes whose links work wait for the managers

Two cases were listed as bugs. Neither breaks a promise, so we changed nothing. Both end by themselves when the cut heals, which the tests check.

**A fenced gateway reaches every server again, but no manager and no other gateway.** Its client gets `EIO`. P3 says that a primary refuses every request from a fenced gateway,
and the released P4 that a gateway with no path to the managers acts on what it last heard, which is its fence. Only the log lifts that. If a server had a path to the managers, the gateway would have one through it.
To serve here, primaries would have to overrule a committed decision, which P3 forbids. `TestAFencedGatewayWhoseLinksHealWaitsForTheManagers` checks that the write fails and does not land.

**A gateway restarts at a new address, cut from the managers alone.** It does not join. The released P4 says that a node which is new, or has a new address, needs a direct link to a manager.
It knows only the managers' addresses, and nobody knows its own, so no first connection can be made. Keeping the other nodes' addresses on disk would help a node that has moved, and not a new one.
`TestANodeWithANewAddressJoinsOnceItReachesAManager` checks that it joins with no restart, and serves.
