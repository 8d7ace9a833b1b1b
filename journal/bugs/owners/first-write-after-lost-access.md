# A first write through attach got EIO for lost access

**Found by** an independent tester (a model), on real processes.

**How it showed.** A client of `attach` had a writable export and had yet to write. Its write access was taken away. Its writes got `EIO`, where one that had written got `EPERM`.

**Cause.** The gateway denied its claim. The writer took that for any other failure to reach the log, and ended the waiting writes as timed out.

**Fix.** Writes that wait for a claim that is denied get `EPERM`. The writer is not refused for good, since its access may return.

**Test.** `sim` `TestAFirstWriteThroughAttachIsRefusedForLostAccess` failed before, on a volume that is not shared. On real processes both writes get `EPERM` now.

**Cost.** None.
