# An empty list let everybody in

**Found by** an independent tester (a model), once on real processes and by reading.

**How it showed.** `volume create --writers ""`, as from an unset variable, made a volume that any client could write. So did the API's `set-access` with no lists, and `nbd.allow = []` meant any network. A list also took `::ffff:127.0.0.0/104`, which matches nobody.

**Cause.** A list that was given and empty could not be told from one that was left out.

**Fix.** Each is refused. `set-access` opens a volume only with `"open": true`. The checks come before the log, so old entries replay as they did.

**Test.** `e2e` `TestAnEmptyAccessListOpensNoVolume`; `sim` `TestTheAPIOpensAVolumeOnlyIfToldTo`; a case in the settings' test.

**Cost.** A program that opened a volume with two empty lists must say so, or leave them out when it creates one. A gateway with `allow = []` does not start.
