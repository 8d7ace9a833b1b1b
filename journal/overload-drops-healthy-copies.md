# Overload takes healthy units to one copy

Still open. The manual lists it among [the verdicts' limits](../docs/verdicts.md#limits). A copy whose port has a queue of several seconds makes no progress that its partner can see.

`TestEvenlyOverloadedPortsCostNoCopy` chokes every server's port to 256 KiB/s for 8 s, and is expected to fail. Ten runs had 10 to 19 degraded-write approvals. With the ports left choked and the default deadline, one run also gave `EIO`.

We first slowed all disks in one step. Syncs of 1.5 or 2.5 s cost no copy, in one run each, and syncs of 4 s did in 5 runs of 20. No fix was tried.
