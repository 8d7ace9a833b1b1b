# `status` offers a way back to an emptied disk

An independent tester (a model) found this on real processes. A server died with only copies, the loss was accepted, and the server returned on a new disk. `status` called its copies "set aside, unchanged", as c42e6f0d does, and offered `use-aside`, which replaced served data with `EIO`. That command warns that the copy is empty, and can be undone. But an operator who trusts `status` may throw the old disk away.

**The cause,** from reading the code: `noteLosses` and `waysBack` go by the record alone, and do not ask whether the server still has that disk.

**Still open. No fix has been tried yet.** The tester suggests saying that the copies were on a disk that the server no longer has.

`TestStatusOffersNoWayBackToAnEmptiedDisk` shows it in the simulation, as an expected failure.
