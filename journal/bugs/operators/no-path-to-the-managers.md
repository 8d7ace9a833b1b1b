# Nodes whose links work wait for the managers

Both cases end by themselves when the cut heals, which the tests check.

**A fenced gateway reaches every server again, but no manager and no other gateway.** Its client got `EIO`.
P4 promises service by any path to a unit's current copies, and P3 says that a primary refuses every request from a fenced gateway. Here the two conflict.
Only the log lifts a fence, and if a server had a path to the managers, the gateway would have one through it. So to serve, primaries would have to overrule a committed decision.

We tried that. A primary that had heard no leader for over two reports took a fenced gateway's requests, and a fenced gateway that heard none sent a request to the primary after 3 s.
The write was served. But then a fenced gateway writes, which is what P3 rules out: `TestAFenceOutlastsTheManagers` fails under that change, and we took it out.
No fix can keep both promises. The client's gateway reaches only servers, so its write is either refused there or taken from a gateway that the log has fenced.
No data rests on this fence, so the choice is between `EIO` and an exception to P3.

We first held that this broke no promise, took it off the list of known issues, and added it to P4's text. An independent tester (a model) showed it on real processes,
and pointed out that P4's opening sentence promises otherwise. We undid both changes.

**We now take the exception,** since what must never write is a stale epoch, and a fenced gateway always could write through another. It is narrower than the first try: the gateway marks a request as stranded only if it hears no leader and
the gateway that it hands over to has been silent for a second. The server accepts the mark only if it hears no leader either. Any other request is refused as before, so `TestAFenceOutlastsTheManagers` passes unchanged,
and `TestAFencedGatewayWhoseLinksHealServesWithoutTheManagers` now wants the write served. The first request after an idle spell waits for that second.

