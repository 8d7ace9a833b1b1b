# A clone made after a loss is shown as well

An independent tester (a model) found this on real processes. An empty copy was accepted for two units, and then the volume was snapshotted and cloned. The clone gave `EIO` there, but `status` named only the parent, and `volume show` called all its units "ok". c42e6f0d does the same.

**The cause,** from reading the code: `LacksData` asks only `LostSnapshot` about a parent, and that is false for snapshots taken after the loss, which lack the same chunks.

**The fix.** Every incomplete unit of an ancestor counts against the clone. `snapshot list` names the snapshots that were taken after a loss, and the API has their `incomplete_units`.

**Test.** `TestACloneMadeAfterALossIsSaidToLackData`. The tester's script passes too.

**Cost.** The managers do not know what has been written again, so a whole snapshot or clone can be flagged, as its parent is. The words allow for that.
