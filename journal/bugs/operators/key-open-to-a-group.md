# A key that a group could read was accepted

**Found by** an independent tester (a model), on real processes.

**How it showed.** A credential with mode 0660 passed `--check`.

**Cause.** Only the bits for other users were tested.

**Fix.** The group's are tested too.

**Test.** A case in `pki`'s test of reloading.

**Cost.** Such a file must be made private before an upgrade.

**That refused systemd's credentials.** `LoadCredential=` makes a file of root's, with an ACL for the service's user alone, and `stat` shows the ACL's mask as the group's bits. The advice to `chmod` cannot be followed on that read-only mount.
Where the mode looks open, the ACL is now read, and may let in only the owner and the process's own user. Exempting `$CREDENTIALS_DIRECTORY` would have trusted a name, not the file.
The test is `TestAnACLMayLetInOnlyOurOwnUser`. The file was built by hand, not by systemd.
