# A snapshot's silent reader, and one on a host's namesake, were forgotten

**Found by** developers (models), by reading.

**How it showed.** `volume delete` went ahead under a stopped `attach` that read a snapshot. By reading, it also would once a host with the same name, credential and socket path had attached.

**Cause.** No snapshot's reader counted, lest a killed backup block the volume. And a place was only a name and a path.

**Fix.** Only a backup, which has no place, is left out. A place includes `/etc/machine-id`.

**Tests.** `TestASilentReaderOfASnapshotKeepsItsVolumeOpen` was expected to fail, and now passes, as real processes do. `TestHostsWithOneNameAreTwoPlaces` came with its fix, and two real hosts were not tried.

**Cost.** A workstation that dies with a snapshot open takes a `volume release`.

**Left.** Namesakes with the same machine ID, or none, still look like one that has rebooted. Nothing that outlasts a restore knows of a reader that came after its backup (`TestASilentReaderKeepsItsVolumeOpenThroughARestore`).
