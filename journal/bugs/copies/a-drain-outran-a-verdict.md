# A drain outran a verdict

**Found by** the check from outside, once, in a run of CI. It is still open.

## How it showed

`last-copy-move-loses-targets` kills one copy, drains the other, and wipes servers at random. It found that the only copy had moved, while the dead one was still listed. The old server kept a spare. That run stopped before its audit.

## Cause

The drain began 0.2 s after the kill. The dead server's last report was still fresh, so `firstToLeave` counted on its return, and moved the primary. The best target happened to be in the primary's own rack.
Such a move pauses while there is a deputy, and is then replaced by a rebuild. But the scenario wiped that very deputy, so the move went on and ended. Twelve more runs all passed.

The scenario then wiped the new copy, and `accept-loss` of the spare was refused for the wiped deputy's closed log. [That refusal had two causes](a-spare-was-refused-for-a-closed-log.md), and is fixed.

## What was done

The planner is unchanged. A move within a rack is allowed, and keeps a spare, but this one is needless. The likely fix is that a copy which was just dropped counts as catching up only once it has been heard since.

The scenario required that no such move happens, which no promise says. Our first change had it wait for the verdict before the drain. An independent check (by a model) found that weaker, since it avoided the failing order.
So its timing is as before. It now allows a move within the source's rack, and still wipes the new copy, recovers from the spare and audits.
Forty runs never reached that branch. It has run only in copies of the scenario that drain the other racks, or kill them, first.

`TestADrainJustAfterAPartnersDeathGivesTheUnitASecondCopyFirst` plays this order every time, and expects the needless move. It then wipes the new copy, and reads the last write from the spare.
