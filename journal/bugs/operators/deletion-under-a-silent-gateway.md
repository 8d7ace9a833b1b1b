# An unforced deletion went ahead while a gateway was down

**Found by** an independent tester (a model), on real processes. The race with a new client was known from reading.

**How it showed.** A shared volume's writer was connected to a paused gateway. Once that was marked down, `volume delete` succeeded. `set --shared` did the same. And a client that connected between the check and the commit was missed.

**Cause.** Gateways that were down were not asked, and nothing held new clients back.

**Fix.** Every gateway that is not removed must answer. Meanwhile the leader holds back that name's [look-ups](old-size-from-a-gateway-that-was-behind.md), and a gateway counts a client from before its look-up. `manager/closed.go` has the argument.

**Test.** `sim` `TestAGatewayThatIsDownMayHaveAVolumeOpen` and `TestNoClientSlipsInBeforeADeletion`. `TestAnOpenVolumeIsNotDeleted` and `TestAVolumeIsSharedAndUnsharedOnlyWhileClosed` expected success with a gateway away, and now expect the refusal. So did the scenario `trash-refuses-open-volumes`. The second test still checks the fence, through the log.

**Cost.** While a gateway is stopped, a deletion needs `--force`, and `set --shared` needs that gateway started or removed.

**What remains.** A reader behind an `attach` that has been cut off from every gateway for a second is not counted.
