# Removing an awaited gateway asked nothing

**Found by** an independent tester (a model), on real processes.

**How it showed.** A unit's copies were put back, and waited for the paused gateway that knew of a later write. `node remove`, with no `--yes` and no terminal, succeeded, and old data was served.

**Cause.** [The wait for every gateway](silent-gateway-was-given-two-seconds.md) made removal a way to give up writes. `status` said so, but the command asked only about cutting off clients.

**Fix.** While any unit waits, or is not known to be served, removing a gateway says what may be lost, and asks.
It does not look at which gateway is awaited, since servers that are still off have asked none yet.

**Test.** `TestRemovingAGatewayAsksWhileUnitsWait` in `e2e`. In the tester's script the command is now refused, and the read gets `EIO`.

**Cost.** A script that removes a gateway while a unit is unavailable needs `--yes`, even if that gateway knows nothing.

**What remains.** The question is the command's: the API's `remove` asks nothing, and a unit that stops between the check and the removal is not noticed.
