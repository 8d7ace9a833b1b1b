# A hiccup wasted a move

**Found by** a model, in `TestP2ReadsAreFreshThroughEveryGatewayAndAcrossMoves` on [labs with planted hiccups](../operators/tests-that-assumed-no-hiccup.md).

**How it showed.** A server that was cut off from the gateways still had one of its four units two minutes after its evacuation had begun.

**Cause.** That unit's other copy had been dropped for a hiccup 35 ms before the move began. So the server that was to leave had the only current copy.
Such a move replaces the stale copy instead, so that it deletes no last copy. That move started the cooldown, and the unit stayed for 10 minutes.
The dropped server's other units had rejoined 3 ms before.

**Fix.** The leader holds the end of such a move for up to 250 ms. The dropped copy's return outdates the request, and the move then ends as it was planned.
This is only for moves that the cooldown applies to. A drain moves the unit again at once.

**Test.** `TestAHiccupOfTheCopyThatStaysDoesNotWasteAMove`. On six servers it passed a third of its schedules without the fix, probably when the target was in the same rack, where a move waits anyway.

**Cost.** If the other copy is really gone, such a move ends 250 ms later. A longer absence still wastes the move.

**What was passed over.** Waiving the cooldown would break P5. Pausing the move until the deputy's term ends would leave a unit on one copy
for as long as a dead server is waited for. A longer hold outlasts the asker's patience, which is 500 ms.
