# After a restore, `volume show` advised a command that was refused

**Found by** a model whose role is not recorded, after [an earlier fix](outdated-client-moved-to-a-readmitted-address.md). An independent tester (a model) of that fix had a script with these very steps before a developer (a model) mended it.

**How it showed.** An address was barred, and the managers were restored. `volume show` advised `volume readmit`, which refused the address.

**Cause.** That fix changed only the sentence about the restore, and not those about barred and outdated clients.

**Fix.** While a restore restricts a volume and an address is listed, the advice adds `volume release --no-bar`, and then `readmit`. Only the wording changes.

**Test.** `cmd/causeway` `TestABarredAddressIsAdvisedTheReleaseThatARestoreRequires` fails without the fix.

**Cost.** None: only the advice changes.
