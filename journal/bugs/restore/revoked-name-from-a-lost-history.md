# Revoking a name missed a credential from a lost history

**Found by** an independent tester (a model), on real processes.

**How it showed.** A name was revoked and issued again, and the managers were put back to before that. Revoking the name then left that credential working, also after `finish-restore`.

**Cause.** A higher epoch of the same cluster passed for a later revocation's, but the lost history's epochs may be the higher. A restore also kept only the highest of a name's revocations.

**Fix.** A revocation lists those that it replaces, and a new credential carries the list. A higher epoch counts only if it lists this one. To refuse every higher epoch had [broken restores](../operators/old-list-refused-a-newer-credential.md).
A restore revokes anew each name that two histories revoked, and says so: epochs do not tell which came last.

**Test.** `placement` `TestRevokingANameCoversWhatAnotherHistoryIssued`. `TestEveryOldListOfOneHistoryAdmitsTheNewestCredential` guards against refusing too much.

**Cost.** The mark grows, in the log's format 5, catalogs and certificates. It can then exceed the 64 characters that X.520 gives the attribute; Go, OpenSSL and `nbdinfo` (GnuTLS) took one of 101. After such a restore, the names that it lists need new credentials, even those issued after the later revocation.

## The list had a bound

It kept eight epochs, and one below a full list was taken to have been dropped from it. So nine revocations in the lost history still left its last credential working, also on real processes.
A first script missed that: `revoke` also revokes the serial of the credential that it finds in its folder.

**Fix.** Histories part only at a gap or a restore. So the list has one entry for each stretch between those: its first epoch, and that of its last revocation. Nothing is dropped.
A credential outlives a revocation if it has got as far in each of that one's stretches.

To fail closed at the bound would have made old backups refuse new credentials again. To keep every epoch would have made one command for many names as large as the square of their number.

**Tests.** `TestRevokingANameCoversOneThatALostHistoryRevokedNineTimes`, `TestRevocationsAreToldApartHoweverManyRestartsCameBetween` and `TestAMarkDoesNotGrowWhileTheManagersRun`.

**Cost.** A mark gains 20 to 30 characters for each stretch in which the name was revoked, with no bound.
