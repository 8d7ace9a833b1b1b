# A server that got no large packet had a healthy primary dropped

**Found by** an independent tester (a model), with real processes. About one hiccup in ten struck.

**How it showed.** A secondary's port dropped packets over 1,400 bytes. Its primary hiccuped with a write under way, and the secondary took over. Writes then failed for as long as the fault lasted.

**Cause.** The leader judged the asker by a small ping. The old primary had forked, and so could not take the unit back.

**Fix.** From level 9 the leader has the asker echo 2 KiB. The fault can begin just after any such test, so the real defence is that the old primary [no longer forks](../../design/never-fork.md), and relieves.

**Tests:** `TestAServerThatGetsNoLargePacketWinsNoRace` and `TestAHiccupDoesNotLeaveAUnitOnACopyThatCannotWrite`.
