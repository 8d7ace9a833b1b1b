# Two kinds of revocation revoked nothing

**Found by** an independent tester (a model), on real processes.

**How it showed.** `credential revoke` with a name that is all hexadecimal, such as a machine's ID, said "Revoked", and that workstation connected. The API took a serial with a leading zero, as openssl prints it, or any other text.

**Cause.** The command took such a name for a serial. The API stored serials as they were typed.

**Fix.** An argument that can be either is revoked as both. The API puts a serial in the one form that nodes compare, and refuses what cannot be one. The upgrade respells those that are stored.

**Test.** `e2e` `TestRevokingAHexadecimalNameRevokesIt`; `sim` `TestASerialNumberIsRevokedHoweverItIsSpelt`; `placement` `TestAnUpgradeGivesEffectToAPaddedSerial`.

**Cost.** `credential revoked --names` also lists the serials that the command was given.

**What remains.** The log does not know what was issued, so a serial with a wrong digit still revokes nothing. A hexadecimal name that an earlier release took for a serial must be revoked again.
