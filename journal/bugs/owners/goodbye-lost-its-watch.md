# The watch on a goodbye could stop too soon

**Found by** an independent tester (a model), by reading. It was not shown on real processes: the window is a few instructions wide.

**Cause.** Requests before a goodbye are given up once they stand still for the usual deadline. If the last one finished just as the watch decided so, nothing was given up, and the watch ended all the same.
Requests that were still buffered then kept the longer wait of `/wait`, and the volume stayed taken.

**Fix.** The watch goes on unless something was given up. It costs nothing.

**Test.** `TestAGoodbyeIsStillWatchedIfThereWasNothingToGiveUp` sets the counters as that race would leave them, and fails without the fix.
