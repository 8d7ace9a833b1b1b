# An unforced `volume access` cut off an owner whose credential was renewed

**Found by** an independent tester (a model), on real processes.

**How it showed.** A workstation's credential was renewed and the old serial revoked. Until it had reconnected, `volume access` could shut it out without `--force`.

**Cause.** The check skipped a writer that was shut out already, and the owner's record still had the old serial.

**Fix.** The check disregards revoked serials. A revoked name still counts.

**Test.** `placement` `TestAnUnforcedChangeSparesAnOwnerWhoseOldSerialIsRevoked`.

**Cost.** To take an owner off the list after revoking only its serial needs `--force` or `volume release`.
