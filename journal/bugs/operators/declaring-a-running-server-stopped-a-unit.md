# Declaring a running server lost stopped a unit

**Found by** `TestNoCommandThatListsNoLossLosesAWrite`, in 13 of its first 100 seeds.

**How it showed.** An idle unit had just moved or rejoined. `disk-lost` of its running secondary listed no risk, and the unit then gave `EIO` until `accept-loss`, since that disk had "turned up with writes".

**Cause.** The declared copy showed its head, and the primary weighed that like a client's receipt. A catch-up's last change moves the head and gives no receipt, so the primary took its own change for a write that it had forgotten.

**Fix.** When a current copy is set aside, the primary notes its own head if that copy has confirmed it. That very head is then no news. Passing every head up to the primary's own would have been simpler, and would have hidden a primary that was reverted with its memory.

**Tests.** `TestDeclaringARunningServerLostAfterAMoveStopsNoUnit`.
