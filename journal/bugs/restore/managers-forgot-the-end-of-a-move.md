# Managers that forgot the end of a move let the old copies serve

**Open.** `TestManagersThatForgetTheEndOfAMoveLoseNoWrite` shows it, for a drain of one of two copies and for a move that adds a third.

1. A unit on A and B is moving to C. The managers' disks are copied.
2. The log ends the move. A and B lose power before either has saved a catalog with that epoch.
3. C is approved alone, and acknowledges a write.
4. The power fails. The managers return on those copies, and C stays away.

The log has A and B current and hears both, so they serve old data. `Unheard` holds back only the drop of a *current* copy, and to this log C is a target.
When C returns the managers stop, and a restore brings its write back. Whatever A and B took meanwhile is then another history.

It was found by asking what else than [a third current copy](../../design/three-copies-after-a-power-cut.md) could have gone on alone in a lost end of the log.
It needs every other server to have forgotten too. With six servers the managers stopped. They also stopped if their disks were from before the move, which A and B had saved.
A stale copy that rejoins should do the same in a cluster of two servers. That was tried only with a third server, which remembered.

No copy is put back, so no limit of the fault model covers it. [A restore](unsaved-move-to-a-gone-server.md) already waits in the same history.

| option, none built | cost |
| --- | --- |
| After a gap, hold every unit whose target or stale copy is unheard | A power cut would stop every unit of a server that has long been dead, until `disk-lost`. |
| Hold only the units whose target is unheard | It is all in the log, and that server's own units need `disk-lost` anyway. But it leaves out rejoins, stalls moving units at each gap, and the move must not be cancelled meanwhile. |
| The primary saves that it will ask to count a learner, and in which epoch, before it asks. Restarted after a gap, with that epoch still the unit's, it waits until the learner is heard. | A sync at the end of each move and resync, and a wait only if the power failed just then. The secondary needs it too, for when the primary is given up. |

The last should come next. It changes how two copies behave, and what a server stores.
