# An only copy that missed `upgrade finish` served beside its clone

**Found by** an independent tester (a model), on real processes.

**How it showed.** An only copy and one gateway of three are cut off at level 6. `upgrade finish` succeeds, and clones of both start. The clone acknowledges a write. The original then answers with the older data, and acknowledges a write that is lost.

**Cause.** A server asked for a [quorum](../../design/a-quorum-for-each-read.md) only once it had heard of level 7. So the guard against a cut was switched on by a message that the cut stops.

**Fix.** An only copy asks at every level. c42e6f0d answers that it does not know the call, which counts as agreement while the server is at level 6.
The level is raised only once every manager and gateway has restarted on the new release, so no quorum of such answers is left afterwards, unless its members were cloned or put back.
A manager's unknowing vote counts with those that name a roster, or one manager of each release would be no quorum. A crashed only copy now asks for the floors again at level 6 too.

| other way, none built | why not |
| --- | --- |
| Keep the command pending until every only copy has heard | The clone hears in the original's name. |
| Also refuse if a server has crashed since the upgrade began | Nothing could ever lift that, but an operator's word. |
| Ask once the view shows that all nodes run the new release | That too is a message, and the last node may restart after the cut. |
| Count only answers of the new release | Gateways are upgraded last, so until then an only copy would stop with the managers. |

**Tests.** The script `only-copy-misses-upgrade-finish` showed the old read and the lost write, and now gets `EIO` for both. With the upgrade finished before the cut, it passed without the fix.
It replaces a test that showed only that the command succeeds. `TestAnOnlyCopyFindsItsQuorumAmongTheLastRelease` runs three mixes of the two releases.

**Cost.** An only copy needs its quorum, and pays the round trip, from its server's restart and not from `upgrade finish`. One more call is sent below its level. Nothing is stored.

**What remains.** An original that still runs c42e6f0d has no guard, even if its clone boots the new release. To all others that is a machine which lost power after the package was installed.
