# A parent's lost client makes its clones unknown

An independent tester (a model) found this on real processes. The gateway of a plain writer of a parent died. Every server was well, and so were reads of the clone, but `status` and `volume list` called the clone unknown. It is a regression: c42e6f0d does not do so.

**The cause,** from reading the code: `ofParent` takes over every cause of the parent, even `strandedClient`, which is about its clients and not its data.

**The fix.** A clone takes over only the causes that concern its parent's data (`ofData`). It costs nothing.

**Test.** `TestAParentsLostClientLeavesItsCloneKnownToBeServed`, which also checks that the parent stays unknown. The tester's script passes too.
