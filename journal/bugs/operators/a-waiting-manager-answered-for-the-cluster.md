# A manager that waited to be added answered for the cluster

**Found by** an independent tester (a model).

**How it showed.** With two of three managers dead and an empty fourth in `cluster.toml`, 10 of 16 runs of `volume list` were empty, marked stale, with exit 0. The third manager had the whole log.

**Cause.** The client kept whichever stale answer came last.

**Fix.** The answer of a manager with no cluster displaces no other. It is still shown, as stale, if no member answers within the client's patience, as while a cluster is being founded.

**Cost.** None.

**Test.** `TestAManagerThatWaitsToBeAddedHidesNoMembersAnswer`.
