# Revoking a name missed a credential from a lost history

**Found by** an independent tester (a model), on real processes.

**How it showed.** A name was revoked and issued again, and the managers were put back to before that. Revoking the name then left that credential working, also after `finish-restore`.

**Cause.** A higher epoch of the same cluster passed for a later revocation's, but the lost history's epochs may be the higher. A restore also kept only the highest of a name's revocations.

**Fix.** A revocation lists those that it replaces, and a new credential carries the list. A higher epoch counts only if it lists this one. To refuse every higher epoch had [broken restores](old-list-refused-a-newer-credential.md).
A restore revokes anew each name that two histories revoked, and says so: epochs do not tell which came last.

**Test.** `placement` `TestRevokingANameCoversWhatAnotherHistoryIssued`. `TestEveryOldListOfOneHistoryAdmitsTheNewestCredential` guards against refusing too much.

**Cost.** The mark grows by up to eight epochs, in the log's format 5, catalogs and certificates. It can then exceed the 64 characters that X.520 gives the attribute; Go, OpenSSL and `nbdinfo` (GnuTLS) took one of 101. After such a restore, the names that it lists need new credentials, even those issued after the later revocation.

**What remains.** The list is bounded, and an epoch below a full one is taken to have been dropped from it. So a credential is still missed if the lost history alone filled its list, which takes nine revocations there. `TestRevokingANameCoversOneThatALostHistoryRevokedNineTimes` is expected to fail.
