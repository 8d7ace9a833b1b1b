# Stopping a unit could disconnect another program's device

**Found by** an independent tester (a model), by reading the script.

**Cause.** After `nbd-client -d` by hand, the volume's link stayed. Another program could take that device, and stopping the unit then unmounted and disconnected it.

**Fix.** The script records which process the kernel names for the connection, and touches the device only while that is unchanged. The manual's way to fail hanging requests goes through the same check.

**Test.** `TestWorkstationKeepsItsFiles` gives the device to another connection, stops the unit, and reads from it.

**Cost.** None. A connection that was made before the upgrade has no record, and is trusted as before.
