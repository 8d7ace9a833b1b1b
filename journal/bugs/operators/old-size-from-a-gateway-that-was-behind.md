# A gateway that was behind described an export wrongly

**Found by** an independent tester (a model), on real processes. The twin for plain clients was found by reading, and shown in the simulation.

**How it showed.** g1 was cut off, and a volume was grown. An `attach` took the old size from g1 and the data from other gateways, so `qemu-img` copied half the volume and exited 0. After a rename it read the name's former volume. A plain client of g1 got the old size if the cut healed during its handshake.

**Cause.** The export's size, ID, sharing and rights came from the first gateway's own record, and a gateway cannot tell that it is behind.

**Fix.** Every handshake asks the leader, which confirms with a quorum. The gateway then waits until its own record is the same (`gateway/lookup.go`).

**Test.** `sim` `TestAttachTakesNoSizeFromAGatewayThatIsBehind`, `TestAGatewayThatWasBehindGivesItsOwnClientsNoOldSize`, `TestAttachTakesNoFormerVolumeFromAGatewayThatIsBehind` and `TestAttachTakesNoRightsFromAGatewayThatIsBehind`. All failed on the old code.

**Cost.** A round trip to the leader and one to its quorum in each handshake; not measured. With no leader, a client that may only read can no longer connect, and `attach` cannot start. Writers already could not.

**What was not done.** Preferring a gateway that has heard a leader lately rests on a time-out, and so does taking the newest answer when none has.

**What was wrong at first.** An `attach` whose client owned the volume was excepted: see [old-size-after-a-release.md](old-size-after-a-release.md).
