# Nodes whose links work wait for the managers

Both cases end by themselves when the cut heals, which the tests check.

**A fenced gateway reaches every server again, but no manager and no other gateway.** Its client gets `EIO`. This is still open.
P4 promises service by any path to a unit's current copies, and P3 says that a primary refuses every request from a fenced gateway. Here the two conflict.
Only the log lifts a fence, and if a server had a path to the managers, the gateway would have one through it. `TestServersCarryAFencedGatewaysReportsToTheManagers` shows that it then serves, so a relay for its reports would add nothing. To serve with no such path, primaries would have to overrule a committed decision.
`TestAFencedGatewayWhoseLinksHealServesWithoutTheManagers` is expected to fail, and also checks that the write does not land.

We tried that. A primary that had heard no leader for over two reports took a fenced gateway's requests, and a fenced gateway that heard none sent a request to the primary after 3 s.
The write was served. But then a fenced gateway writes, which is what P3 rules out: `TestAFenceOutlastsTheManagers` fails under that change, and we took it out. There is no fix, so no cost.
No fix can keep both promises. The client's gateway reaches only servers, so its write is either refused there or taken from a gateway that the log has fenced.
No data rests on this fence, so the choice is between `EIO` and an exception to P3.

We first held that this broke no promise, took it off the list of known issues, and added it to P4's text. An independent tester (a model) showed it on real processes,
and pointed out that P4's opening sentence promises otherwise. We undid both changes.

**A second, narrower try (f892189d) was reverted too.** The gateway marked a request as stranded if it heard no leader and no other gateway, and the server accepted the mark if it heard no leader either.
`TestAFenceOutlastsTheManagers` passed, but only because its requests lacked the mark. An independent tester (a model) staged these in the simulation:

| a fenced gateway, with the managers and other gateways cut off | outcome |
| --- | --- |
| With an old epoch of the unit | Refused |
| Revoked before the cut, for a plain client or `attach` | `EIO` |
| Otherwise | It wrote 2.2 s after the cut, or 3.1 s for `attach`, while a running leader still listed it as fenced |

No data was wrong. But a server set aside a committed decision because a time-out had passed, and no promise may rest on one. So we keep the `EIO`, which needs every manager and every other gateway out of reach.

**A third try used no time-out:** a fenced gateway offered its requests to the primary twice a second, and left the choice to it. With primaries as they are, the client still got `EIO`.
With primaries that take a fenced gateway's request, since its arrival shows a working link, the write landed, and `TestAFenceOutlastsTheManagers` failed. A primary is in the same state in both tests, which want opposite answers. We kept neither change.
