# A unit that waited for its gateway spoiled the other unit's stop

**Found by** an independent tester (a model), on real systemd in an emulated guest.

**How it showed.** `causeway-nbd@` waited for a dead gateway, so the user mounted the volume through `causeway-device@`. The gateway returned. A later stop reported success, but unmounted, flushed and disconnected nothing, and an unsynced file was lost.

**Cause.** `nbd-device` looked for the volume's link only before its wait. The waiting unit connected too, wrote over the record of the connection, and only then failed to make the link. The live device no longer matched the record.

**Fix.** Making the link decides which unit has the volume. Only that one writes the record, and the other disconnects its own device.

**Test.** `packaging` `TestAUnitThatConnectsSecondLeavesTheFirstAlone`. The tester's script passes in a guest, with a stop and with a poweroff: the unsynced file is kept, and the volume is freed.

**Cost.** None.
