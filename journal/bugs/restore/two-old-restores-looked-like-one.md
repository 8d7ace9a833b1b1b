# Two restores by an old release looked like one

**Found by** an independent reviewer (a model), in the manual, and then shown in a unit test.

**How it showed.** A release that kept no surveys restored one backup twice, each time without the other's servers. Each side then made as many writes as the other. A third restore served one side unasked.

**Cause.** Both restores skipped to the same epoch. Unequal heads made the unit wait, but equal ones passed for equal data.

**Fix.** Each restore restarts its own servers, and one history forgets no start. So if a catalog lacks a start that an older or equal one has, they are rivals, and units with two current copies wait (`placement/restore_earlier.go`).
To doubt equal heads after any old restore would have stopped every unit of a sound cluster.

**Tests.** `TestOppositeRestoresOfAnEarlierReleaseAreToldApart` fails without the fix, and `TestOneRestoreOfAnEarlierReleaseIsNotTakenForTwo` guards the other side. Neither runs an old program.

**Cost.** None.

**The first catalogs** record neither starts nor restores, so two sides send what one history would. Even unequal heads were not doubted there.
But only a restore took an epoch of that release past 2³². With such a catalog, every unit with two current copies now waits for `accept-loss`, though there may have been just one restore.
That cost falls only on servers that have joined no later release. The test is `TestOppositeRestoresAreToldApartByTheFirstCatalogs`.
