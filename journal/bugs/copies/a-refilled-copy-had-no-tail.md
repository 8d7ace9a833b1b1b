# A copy that relieved just after its refill began its log too late

**Found by** a model, by reading. A test now shows it.

**How it showed.** A refill's catch-up point follows a write that the primary has yet to store, and the primary dies. The copy relieves it, and dies in turn. The old primary cannot take the new log, and the unit gives `EIO`.

**Cause.** A catch-up point brings no tail, and a deputy's log begins with its primary's tail.

**Fix.** Until the log has counted it, such a copy reads its last changes again from the deputy's log before it relieves, as a restarted copy already did. That costs one more round trip, and only then.
If the deputy never got those changes, the old primary must [salvage](../../design/salvaging-a-log.md) the next log.

**Test.** `TestACopyThatRelievesJustAfterItsRefillBeginsItsLogAtTheOldPrimarysHead`.
