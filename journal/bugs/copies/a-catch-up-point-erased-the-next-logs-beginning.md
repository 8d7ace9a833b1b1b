# A catch-up point erased the next log's beginning

**Found by** an independent tester (a model), with random hiccups and kills of real processes.

**How it showed.** A primary died as its other copy caught up. That copy took over beside the deputy, acknowledged writes, and died too. The first came back, and could not take the log. The unit gave `EIO`, and `accept-loss` lost every write since.

**Cause.** A catch-up point names the primary's head, which includes the changes at its gate. The copy emptied its tail at that point, as it must after a refill. So it forgot the changes that the primary had yet to store, and its own deputy's log began above the primary's disk.
The model's logs reach back to the start, so it could not show this. We do not know why 30,000 seeds did not.

**Fix.** A catch-up point that leaves the head as it is leaves the tail too.

**Test:** `TestACopyThatRelievesJustAfterItsCatchUpPointBeginsItsLogAtTheOldPrimarysHead`.
