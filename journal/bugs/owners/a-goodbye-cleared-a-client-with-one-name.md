# A client with no tag, or a system's initiator, could return with its cache

**Found by** an independent tester (a model). The manual listed it as a [limit of the fault model](clients-that-send-the-same-bytes.md).

**How it showed.** Such a client writes and says goodbye, as an emulator does when it saves its guest. Another writes. The first returns, and writes from its old cache.

**Cause.** Its return sends the same bytes as a fresh start, and the log served both so that a hand-back needed no operator.

**Fix.** From level 7 it refuses both, once another identity has written. Three rules keep tools usable (`placement/goodbye.go`):

- The tools of one identity do not outdate each other once they have left.
- An address that has left shuts out no other, so a machine that never had the volume can write.
- A new, empty volume of the name is open to such a client until another writes there.

**Wrong guesses.** A trial forgot an identity's earlier tools at its next write. But a tool that only looks does not wait for the log to hear its goodbye. If the next tool's write came first, the machine would have been shut out by itself.
We also thought that no earlier log could hold such a visit, so that the new rules needed no mark of their own. The replay of c42e6f0d's logs showed otherwise, and `visit.Departed` is that mark.

Another tester (a model) found that such a visit was hashed after 32 later mounts, which broke the third rule. It now stays by name (`TestAToolFillsAnEmptyNamesakeAfterManyMounts`).

**Tests.** `TestAnUntaggedClientThatKeepsItsCachePastAGoodbyeIsOutdated` was expected to fail, and now passes. `goodbye_test.go` has the three rules, and `TestAVolumeIsHandedOverAndBack` the initiators.

**Cost.** A hand-back needs a tag or `volume readmit`, and an iSCSI workstation can only have the second. A look with no tag at a free volume counts as having had it.

**Left.** Two programs with one address, certificate or tag, and a return at a new address, or on an `attach`'s port after its host has restarted. Only refusing every second run of a tool would stop those.
`TestAnOutdatedClientWithNoTagIsKnownAtANewAddress` is expected to fail: that client sends just what a machine that never had the volume does.
