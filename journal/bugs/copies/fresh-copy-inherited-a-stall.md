# A copy that had just fallen behind inherited another's stall

**Found by** a model, by reading the planner. Whether it was testing or developing then was not recorded.
The developer (a model) of the first fix showed it in a test, and noted the case of the older copy.

**How it showed.** The log has a server's long stall. Its copies catch up and fall behind again as the leader changes. They were rebuilt within two minutes, and not after `rebuild-after`.

**Cause.** The log has one wait for each server, and a new leader gave it to every copy there, and to the server's silence too.

**Fix.** The entry has the latest epoch of the units that have waited that long, and says whether the server itself idled. A unit that has changed since inherits nothing.
An older one whose primary had been away still inherited it, so the entry also lists the primaries of those units. The first fix [made a rebuild wait again](rebuild-waited-again-after-a-new-leader.md).

**Tests.** `policy` `TestACopyThatHasJustFallenBehindInheritsNoOthersStall` and `TestAnOlderCopyWhosePrimaryWasAwayInheritsNoOthersStall`.

**Cost.** A unit whose record changes just as the leader does begins its wait again. Three fields in log format 5.
