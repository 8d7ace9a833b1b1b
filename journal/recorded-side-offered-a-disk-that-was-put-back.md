# The recorded side offered a disk that was put back

**Found by** an independent tester (a model), by reading [an earlier fix](recorded-side-offered-its-stale-copy.md), and then on real processes.

**How it showed.** After opposite restores, a third recorded two servers with the chosen side's copy. The first was put back to a snapshot, and a fourth restore still offered it. That served older data, though the second had the side's last writes.

**Cause.** A later restore moved a better copy to the front of the record, but never a worse one to the back.

**Fix.** The servers whose copies still have the recorded head come first.

**Test.** `placement` `TestAServerOfTheChosenSideThatWasPutBackIsOfferedLast`. The tester's script passes.

**Cost.** None. Only the order of the offer changes.
