# A mistyped serial number passed with `--yes`, and through the API

**Found by** a developer (a model), as the remainder of [an earlier fix](mistyped-serial-was-revoked.md).

**How it showed.** `credential revoke --yes` with one digit missing printed "Revoked", and the credential went on working.

**Cause.** Any number could be a certificate's, so an unknown one could only be asked about. Refusing them all would stop the revocation of a certificate from another folder.

**Fix.** A new serial number has `ca5e` at both ends, and between them 72 random bits and their CRC-32. The command and the API refuse a short number that has either end and fails the check.
For older certificates, the command refuses a number that shares its first or last 14 digits with another that its folder knows.

**Rejected.** Check digits alone: a new number that fails them looks like an old one. Telling the two by length alone: 32 digits are also a machine's ID, which can be a name, and one old number in 2,048 has only 37.

**Tests.** `TestEveryTypingErrorInASerialNumberIsCaught` and `TestAMistypedSerialOfAnEarlierReleaseIsRefused`. `TestAMistypedSerialIsNotReportedAsRevoked` had required that `--yes` accept a mistyped number. It now requires a refusal, and uses a stranger's number for the question.

**What remains.** An older certificate's number, mistyped in the API or with `--yes` in a folder that never had it. Nothing there knows the right one.
