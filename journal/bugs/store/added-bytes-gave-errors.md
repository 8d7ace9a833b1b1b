# Bytes added by `resize` gave errors in a unit that was once accepted empty

Found by an independent tester (a model), by following the runbook.

An empty copy was accepted, the whole volume was written again, and it was then grown. The new bytes in its old last unit gave `EIO`, though they had never held data.
`Incomplete` made every absent chunk an error, up to the unit's full size.

An acceptance now records how much of the unit the volume used (`Unit.InUse`). Only blocks below that count as lost.

My first thought was to record it at the resize. That is too late: a chunk that straddles the old end has by then been made present with all its blocks bad.
For the same reason, a unit that an earlier release accepted keeps its errors until those bytes are written or trimmed.

A second tester (a model) broke the first version on real processes: a restore dropped the figure, and accepting a whole but stale copy worked it out afresh. The catalogs now keep it, and such an acceptance leaves it alone.
That tester also saw, by reading, that I had added a way to a wrong answer: for a recovered volume the figure came from a guessed size, so lost data could have read as zeros. Such a unit now counts as lost throughout.

The tests are `TestBytesAddedToAnIncompleteUnitReadAsZeros`, `TestAddedBytesStayZerosThroughARestoreAndALaterAcceptance` and `TestNoPartOfAVolumeOfUnknownSizeCountsAsNeverUsed`.
The cost is one field in the log, the catalog and the wire.
