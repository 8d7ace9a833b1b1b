# A drain still locked an initiator out of a shared volume

**Found by** a tester (a model), on real processes, after a first fix.

**How it showed.** One unit of a shared volume had lost both servers. A drain sent an initiator away that wrote only to other units, or that had just repeated a write after `BUSY`. No login then succeeded, so it lost the healthy units too.

**Cause.** A shared writer's login waits until every unit has fenced its last session. The first fix kept a session only while one of its writes was late, which is a guess at that condition.

**Fix.** The gateway asks the question itself: it moves a shared writer only after every server with a current copy of the volume has answered a ping.
Letting the session's writes end first, so that no fence is needed, was rejected. One write that had ever failed would need the fence all the same.

**Cost.** One round trip more for each move. While such a server is away, the drain waits, and so do other sessions' moves for up to 0.5 s.

**Test.** `TestADrainLeavesASharedWriterWhileAnyUnitIsNotServed`, and the tester's two scripts.
