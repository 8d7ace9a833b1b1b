# Nodes whose links work wait for the managers

Still open. Both cases were known, and neither had a test. These two are expected to fail. No fix was tried.

| test | what happens | cause |
| --- | --- | --- |
| `TestAFencedGatewayWhoseLinksHealServesWithoutTheManagers` | A fenced gateway reaches every server again, but no manager and no other gateway. Its client gets `EIO`. | Only the log lifts a fence, and primaries must refuse a fenced gateway. |
| `TestANodeWithANewAddressJoinsThroughItsNeighbours` | A gateway restarts at a new address, cut from the managers alone. It has not joined after 30 s. | A node that is new or has moved needs a direct link to a manager. |

Both end by themselves when the cut heals, which the tests check.
