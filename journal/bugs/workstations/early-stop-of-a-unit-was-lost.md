# An early stop of a workstation's unit was lost

**Found by** an independent tester (a model), on real systemd in an emulated guest.

**How it showed.** `causeway-nbd@` was stopped just after its start began. It became inactive with its device connected, and every later start failed with "already connected". In an outage the stop hung.

**Cause.** That unit is stopped with `SIGCONT`, which `nbd-device` ignores until it has set its trap. systemd runs no `ExecStop` for a unit whose start has not ended. By reading, a stop during `ExecStartPost` was a twin, in both units.

**Fix.** Once its trap is set, the script asks systemd whether its unit is already stopping. It also starts `causeway-hold@` itself, so the units have no step after it.

**What failed.** The first attempt undid the connection in `ExecStopPost`. It was dropped by reading: systemd runs that only after nbd-client's TLS process has ended, which waits for the disconnect.

**Test.** `packaging` `TestAStopIsObeyedAtEitherEndOfAStart`. The tester's script passes in a guest, with and without an outage.

**Cost.** One more call of `systemctl` in each start.
