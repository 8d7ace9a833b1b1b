# Nodes whose links work wait for the managers

Both cases end by themselves when the cut heals, which the tests check.

**A fenced gateway reaches every server again, but no manager and no other gateway.** Its client gets `EIO`. This is still open.
P4 promises service by any path to a unit's current copies, and P3 says that a primary refuses every request from a fenced gateway. Here the two conflict.
Only the log lifts a fence, and if a server had a path to the managers, the gateway would have one through it. So to serve, primaries would have to overrule a committed decision. We kept P3, and did not try that.
`TestAFencedGatewayWhoseLinksHealServesWithoutTheManagers` is expected to fail, and also checks that the write does not land.

We first held that this broke no promise, took it off the list of known issues, and added it to P4's text. An independent tester (a model) showed it on real processes,
and pointed out that P4's opening sentence promises otherwise. We undid both changes.

