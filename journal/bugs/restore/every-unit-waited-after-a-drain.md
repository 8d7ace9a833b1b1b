# Every unit gave `EIO` after a restore in a drain

**Not a bug.** An independent tester (a model) saw it once in random runs, on 60 units, after `finish-restore --gone`. That run's record is lost, so this is a cause that fits, and no proof that it was the one.

**How it shows.** Four servers are in two racks, and one is drained under writes. Its neighbour is then the only target, and soon has or is taking a copy of every unit. If that one is gone, it may have written any of them alone, so all 60 wait.

**Evidence.** Eight runs on real processes, with three to six servers, had 0 to 60 units wait, and two had all 60. In each:

- Only units whose records named the server that was gone gave `EIO`, and the others had every acknowledged write.
- `status` counted exactly those as waiting.
- After the `accept-loss` commands that it printed, every unit had its last acknowledged write.

The manual now says that this can be every unit.

**Cost.** No code changed, so none is new. The rule itself costs availability: each such unit gives `EIO` until an operator runs `accept-loss`.
