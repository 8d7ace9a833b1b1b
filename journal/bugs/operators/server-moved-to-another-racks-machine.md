# A server that moved to another rack's machine counted as a second rack

**Found by** an independent tester (a model), on real processes.

**How it showed.** A server was started on another rack's machine with its disk and address, as a container would be. A new volume got both copies there.

**Cause.** A recorded server is admitted anywhere, and placement went by the racks' names alone.

**Fix.** No server of a machine that is in several racks takes new copies. If a unit already has both there, the server that came last is drained. To refuse it could have shut out an only copy, and the log cannot tell a move from a reboot of a machine that always had both.

**Test.** `TestAServerThatMovesToAnotherRacksMachineIsNoSecondRack`.

**Cost.** Such a machine gives no room until its racks are corrected. A cluster that has all its racks on one machine, off loopback, can make no volume.

**What failed, and what is left.** Until the drain has moved it, a unit with both copies there is still counted as having two. `status` warns of the machine.
