# On `attach`'s port, an idle connection had the only writer hung up on

**Found by** an independent tester (a model), on real processes.

**How it showed.** Two connections of one identity had a shared volume open on a port. One only read. The other's first write was hung up on.

**Cause.** Only gateways counted a sibling's writes, so to an `attach` any sibling was in doubt.

**Fix.** An `attach` counts those on its own port.

**Test.** `TestOnlyASiblingThatHasWrittenCostsAFirstWrite`, and the tester's script. Two tests had expected the needless hang-up, and a third used it in its set-up, for which it now takes a second `attach`.

**Cost.** None. A sibling behind another `attach`, or at a gateway, is still in doubt.
