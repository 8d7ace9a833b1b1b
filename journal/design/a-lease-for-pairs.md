# A lease for pairs, built and undone

**The problem.** Both copies of a unit, cut off together with a gateway, go on serving a client whom the rest of the cluster has shut out. They also serve beside clones of all three.
An independent tester (a model) showed the first on real processes. A [lease](../bugs/operators/gateway-was-cloned-with-its-server.md) stops an only copy in both cases.

**The attempt.** Every primary needed that lease, and every server with a current copy renewed it. Pairs' writes did not wait for a quorum.

| test | without | with |
| --- | --- | --- |
| `TestACutOffUnitHasNotHeardOfAForcedRelease` | The released owner writes | It does not |
| `TestSteadyPatterns -patterns 48` | Only pattern 19 was run, and passes | 47 pass, and pattern 19 fails |

In pattern 19, `g2` reaches `s3`, which reaches `s1`, which reaches one manager of five. No other link of theirs works both ways. A unit on `s3` and `s1` is served through `g2` without a break.
With the lease its client still got `EIO` when the test ended, 35 s after the cut. Nothing in that pattern would ever end the errors, and the promise is 30 s.

**Why no other lease would do.** Take a gateway and both copies, which reach each other and nothing else.

1. The cut stands, and nothing else happens. The unit has a route, and must be served for as long as that lasts.
2. The cut stands, and an operator outside it releases the volume by force.

The three get the same messages at the same times. A rule that stops them in the second stops them in the first, whatever its quorum or its term.
The second loses no write, since every current copy has it. So the lease was taken off pairs again.

**What holds instead.** The command does not succeed: it says that it is committed and pending, until the island has heard. That was checked by reading each command, and running these tests.

| command | test |
| --- | --- |
| `volume release`, `access` and `delete`, `credential revoke` | `TestACommandIsPendingWhileAUnitIsCutOffWithItsClient`, `TestARemovedReadersUnitsAreUnfencedUntilTheyHear` |
| `volume rename` and `limit` | `TestAChangeToAVolumeIsPendingWhileAnIslandMayServeItAsItWas` |
| `volume rollback`, `node use-aside` | `TestARollbackIsPendingWhileAnIslandServesTheLaterData`, `TestGoingBackIsPendingWhileAnIslandServesTheCopiesThatItLeft` |
| A change of a group | `TestAChangeOfAGroupIsPendingWhileItsMemberMayStillRead` |

Two commands end connections and are never pending for an island. Neither takes a right from any client. `snapshot delete` works in the background, and its reader gets that snapshot's data or an error.
`node remove` of a gateway is the way to go on without one that is silent. To shut a machine out, revoke its credential.
