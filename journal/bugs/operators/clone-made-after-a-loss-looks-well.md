# A clone made after a loss is shown as well

An independent tester (a model) found this on real processes. An empty copy was accepted for two units, and then the volume was snapshotted and cloned. The clone gave `EIO` there, but `status` named only the parent, and `volume show` called all its units "ok". c42e6f0d does the same.

**The cause,** from reading the code: `LacksData` asks only `LostSnapshot` about a parent, and that is false for snapshots taken after the loss, which lack the same chunks.

**Still open. No fix has been tried yet.** The tester suggests counting every `Incomplete` unit of an ancestor, and saying that the clone may lack data.

`TestACloneMadeAfterALossIsSaidToLackData` shows it in the simulation, as an expected failure.
