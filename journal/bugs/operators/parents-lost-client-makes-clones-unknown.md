# A parent's lost client makes its clones unknown

An independent tester (a model) found this on real processes. The gateway of a plain writer of a parent died. Every server was well, and so were reads of the clone, but `status` and `volume list` called the clone unknown. It is a regression: c42e6f0d does not do so.

**The cause,** from reading the code: `ofParent` takes over every cause of the parent, even `strandedClient`, which is about its clients and not its data.

**Still open. No fix has been tried yet.** The tester suggests leaving that cause out for ancestors.

`TestAParentsLostClientLeavesItsCloneKnownToBeServed` shows it in the simulation, as an expected failure.
