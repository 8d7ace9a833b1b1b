# Managers that forgot the end of a move let the old copies serve

**Fixed for moves, and open for rejoins.** `TestManagersThatForgetTheEndOfAMoveLoseNoWrite` read old data, after a drain of one of two copies and after a move that adds a third.

1. A unit on A and B is moving to C. The managers' disks are copied.
2. The log ends the move. A and B lose power before either has saved a catalog with that epoch.
3. C is approved alone, and acknowledges a write.
4. The power fails. The managers return on those copies, and C stays away.

The log has A and B current and hears both, so they served old data. `Unheard` held back only the drop of a *current* copy, and to this log C is a target.
When C returns the managers stop, and a restore brings its write back. Whatever A and B took meanwhile is then another history.

It was found by asking what else than [a third current copy](../../design/three-copies-after-a-power-cut.md) could have gone on alone in a lost end of the log.
It needs every other server to have forgotten too. With six servers the managers stopped. They also stopped if their disks were from before the move, which A and B had saved.

No copy is put back, so no limit of the fault model covers it. [A restore](unsaved-move-to-a-gone-server.md) already waits in the same history.

| option | why not, or why |
| --- | --- |
| After a gap, hold every unit whose target or stale copy is unheard | A power cut would stop every unit of a server that has long been dead, until `disk-lost`. |
| The primary saves that it will ask to count a learner, and in which epoch, before it asks | It is exact, and covers rejoins. But it needs a sync before each request and a new thing on each current copy's disk. Not built. |
| **Hold the units whose running move's target is unheard** | It changes no disk format, and a target that is dead usually holds up its own units too. |

**Fix.** The gap's epoch names such a target in the unit's record, and no copy leads until the log has heard it, or an operator gives it up or accepts a copy (`placement/targets.go`).
The name outlasts a cancelled move. A primary that has led throughout, and has not asked to end the move, goes on: otherwise each restart of the managers would stall moving units (`replica/targets.go`).

**Cost.** After a power cut that kills a move's target, that unit waits for `disk-lost` too. The model does not have this rule, and it was not run on real processes.
A second reader (a model) found two more costs, by reading. While the primary goes on beside a dead target, `status` shows no wait, yet any change of primary would stop the unit.
And `node remove` of the target ends the wait without saying that it may have later writes.

## Still open: a rejoin

`TestManagersThatForgetARejoinLoseNoWrite` has the same history on two servers, with a stale copy in the target's place. With a third server, which remembered, the managers stopped.
The fix does not carry over, since the log cannot tell a stale copy that is being filled from one that has long been dead: even a server that is `down` may rejoin.

Next, either build the second option, or have the log note that a resync has begun. The old copy's head must then be in that note's epoch before it asks, as for a move, and `awaitTargets` can cover both.
