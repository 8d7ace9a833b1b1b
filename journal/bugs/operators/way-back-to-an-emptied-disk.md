# `status` offers a way back to an emptied disk

An independent tester (a model) found this on real processes. A server died with only copies, the loss was accepted, and the server returned on a new disk. `status` called its copies "set aside, unchanged", as c42e6f0d does, and offered `use-aside`, which replaced served data with `EIO`. That command warns that the copy is empty, and can be undone. But an operator who trusts `status` may throw the old disk away.

**The cause,** from reading the code: `noteLosses` and `waysBack` go by the record alone, and do not ask whether the server still has that disk.

**The fix.** `status` asks each reporting server what it holds of its copies that are set aside. Blank ones get a note of their own, with no `use-aside`, and a way back is left out if all its copies are blank. Of a server that has not answered, the note says "unchanged if it still has their disk".
Marking the record at a Join was rejected: it needs a level, and misses a disk that was emptied before the acceptance.

**Test.** `TestStatusOffersNoWayBackToAnEmptiedDisk`: the server is dead, back on its own disk, and then on an empty one. The tester's script passes too.

**Cost.** The leader remembers each answer until the server joins again or the unit changes. Until it has one, a `status` can wait 1 s more. An older disk that has data of the unit is still called unchanged.
