# The listing after the upgrade took an outdated process's tag for current

**Found by** an independent tester (a model), with a real QEMU in a lab that rolled from c42e6f0d.

**How it showed.** A guest on a socket was outdated at level 6, and stayed connected through `upgrade finish`. Saved and resumed, it wrote over a colleague's data.

**Cause.** Its tag was listed only after the finish, as if it had just connected. If the colleague still owned the volume, it was never listed.

**Fix.** A tag is listed as outdated if its process is, before anything else is asked. Marking late listings on the wire was suggested, and proved needless: no other listing can come from an outdated process.

**Test.** `TestTheLateListingOfAnOutdatedProcessOutdatesItsTag`.

**Cost.** None.
