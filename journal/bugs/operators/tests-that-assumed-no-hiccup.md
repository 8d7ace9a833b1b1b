# Tests that assumed no hiccup

**Found by** a model, after CI had failed four runs of five, each in another test on real clocks.

**How.** A throwaway patch had each lab's supervisor stop one of its nodes for 30 to 120 ms, every 200 to 300 ms. It held the supervisor's lock
meanwhile, so that no test saw a paused node, or had its own pause ended. Five to seven labs shared four cores, which is three times CI's load.
That brought back [the failure of a flattening](a-hiccup-failed-a-flattening.md) in its first run. A second patch had the leader refuse nine rejoins of ten, so that a dropped copy stayed out for half a second.
They found two more faults of the product: [a wasted move](../copies/a-hiccup-wasted-a-move.md), and [a stop with no managers](../copies/a-relief-without-a-leader-stopped-a-unit.md).
These tests were wrong themselves:

| test | what it assumed | what it requires now |
| --- | --- | --- |
| `TestThePageFollowsAVolumeThroughItsTroubles` | No stalled client comes first in an incident's list of who was hurt. One of the set-up did. | The same sentence, anywhere in that list. |
| `TestALoadedClusterRollsToALaterReleaseAndBack` | Under load, no copy is stale as `upgrade finish` is refused. Its advice was rightly to wait for one. | Each try is refused, with that advice or the next rack, and the next rack must come. |
| `TestWhatTheReleasesStoredOpensWhole` | A raise to three copies, which takes about a second, outlasts the four commands that ask for it. | The same checks. Moves are paused until the client is about to write. |
| `old-pair-…` in `outside` | Both copies are current as the managers are paused. One had been dropped, so its deputy brought the old disks up to date, and the "right" disks were then the old ones. | If the log shows that drop and the unit serves, the disks stay. The audit and the check of every read are unchanged. |
| `claim-of-a-shared-volume`, `late-write-shared`, `TestWriteHeldInTheNetworkNeverLandsOnANewerOne` | A new connection's write is never hung up on. It is if a server or a gateway takes over 120 ms to confirm a fence, and the manual has the client send it again. | A hang-up is a fault unless the connection is 120 ms old by then, and the one repeat must succeed. That is allowed once in a scenario, and in two rounds of ten. |

**What failed.** Our first change repeated such a write for as long as each hang-up came late. An independent check (by a model) found that weaker: a fence that is never confirmed in time would have passed.

**What was left.** Two tests failed only because the load never let up. In `TestLabChaos` the nodes waited 15 times as long for a core as they ran,
and its writers [never worked off their backlog](chaos-failed-on-its-own-backlog.md). `TestAHungDiskHoldsUpNoOtherInItsProcess` never got every copy current again: at 24 times, its writers outran the resyncs.
`TestNoCommandFailsAmongHiccups` plays the commands of a volume's life in a simulation with such hiccups. Only the flattening had failed there.

`attach-changes-gateways` still assumes that no copy is out as it kills the managers under load. It failed so in one of five full runs with only the first patch.
A copy had been dropped 80 ms before, and an only copy with one gateway of three and no manager gives `EIO`, as the known issues say.
The scenario cannot see that drop until the managers are back. It could then excuse those errors, and only those, if the log shows it.
