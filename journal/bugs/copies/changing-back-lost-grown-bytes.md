# Changing back turned grown bytes into errors

**Found by** an independent tester (a model), on real processes.

**How it showed.** An empty copy was accepted, and the volume grew inside that unit. After `use-aside` and the way back, the added bytes gave `EIO` where they had read as zeros.

**Cause.** A copy that was set aside did not keep how much of its unit had been lost, so the volume's present size was taken.

**Fix.** A current copy keeps that figure when it is set aside. Too low a one would give zeros for lost data, so it is dropped if another disk turns up in that server's name.

**Test.** `TestChangingBackLeavesGrownBytesAsZeros`.

**Cost.** A field in the record. A restore between the two commands still drops the figure, which errs towards `EIO`.
