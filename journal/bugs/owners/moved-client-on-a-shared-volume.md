# On a shared volume, an outdated client with no tag could write from a new address

**Found** by reading, as [untagged clients](untagged-clients-were-taken-for-one.md) were fixed. It was not shown on real processes.

**Cause.** An outdated address shut out the others there only once its connection was known to be lost. Nobody asked whether it was silent.

**Fix.** On a shared volume it shuts them out in any case. Nothing that outdates a client there is allowed while the volume is known to be open, so no ordinary reader pays for that.

**Test.** `placement` `TestAnOutdatedAddressShutsOutOthersOnASharedVolumeThoughItIsNotLost`.

**Cost.** A `volume readmit` in that case.
