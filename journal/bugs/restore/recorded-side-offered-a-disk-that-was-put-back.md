# The recorded side offered a disk that was put back

**Found by** an independent tester (a model), by reading [an earlier fix](recorded-side-offered-its-stale-copy.md), and then on real processes.

**How it showed.** After opposite restores, a third recorded two servers with the chosen side's copy. The first was put back to a snapshot, and a fourth restore still offered it. That served older data, though the second had the side's last writes.

**Cause.** A later restore moved a better copy to the front of the record, but never a worse one to the back.

**Fix.** A restore takes a server out of the record if its copy is now behind the recorded head.

**What failed.** The first fix only moved that server to the back. A second tester (a model) showed that it was still offered while the other was away, and when it was the only one named.

**Test.** `placement` `TestAServerOfTheChosenSideThatWasPutBackIsNotOffered`. On real processes `status` now offers the intact server, or says to bring it back.

**Cost.** If the record named no other server, `status` prints no command, though a partner may have an older copy of that side. A disk that is put back with no further restore is [still only moved to the back](emptied-server-of-a-side-was-still-offered.md).

**Left open then,** until a restore [followed one history](../../design/one-history-for-a-restore.md), which ended the sides and this test. A third tester (a model) showed that the server stays out of the record when its right disk returns, so `status` prints no command. This fix made that more common. It was kept, since the old advice served old data.
`TestTheRightDiskOfTheChosenSideIsOfferedWhenItReturns` showed it.
