# A new volume was open to every admitted client

Found by reading. A forgotten `--writers` let any workstation with a credential overwrite the volume, and nothing said so.

`create-volume` now needs a list or `open`. To make such a volume closed to all instead would have needed a third state, since two empty lists mean "open" in every stored record.

A lab's first command must stay one short line. The exception could have lived in the command line, keyed on the lab's folder. Then a script that calls a lab's API would have broken,
and each Go caller would have needed the same test. So it is the managers' environment, `CAUSEWAY_OPEN_VOLUMES=1`, which the lab sets. That changes no settings file, so an old lab has it too.

**Tests.** `TestANewVolumeIsOpenOnlyIfToldTo`, and the packaged cluster in `packaging/check-guide`. **Cost.** One flag.
