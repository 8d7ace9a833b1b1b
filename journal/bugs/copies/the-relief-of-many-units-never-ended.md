# The relief of many units never ended

**Found by** an independent tester (a model), with 1,000 busy units on one pair of servers.

**How it showed.** The returning server's units gave `EIO` for as long as the run lasted, while their deputy read 500 times its log. A tidy log behind a port of 25 MiB/s did the same.

**Cause.** A page read all that lay between its entries. And all units asked at once, with a time-out that included the queue.

**Fix.** A page reads only its own entries, and units take turns: see [relief at size](../../design/relief-at-size.md).

**Tests:** `TestAPageReadsOnlyItsOwnEntries` and `TestManyUnitsAreRelievedThroughANarrowPortAndAnAwaitedOneFirst`.
