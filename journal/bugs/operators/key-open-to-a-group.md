# A key that a group could read was accepted

**Found by** an independent tester (a model), on real processes.

**How it showed.** A credential with mode 0660 passed `--check`.

**Cause.** Only the bits for other users were tested.

**Fix.** The group's are tested too.

**Test.** A case in `pki`'s test of reloading.

**Cost.** Such a file must be made private before an upgrade.
