# A lossy stale copy holds up a unit that is on its one clean copy

**Open.** An independent tester (a model) found it on real processes.

**How it shows.** A rack is cut off until its units are on one copy elsewhere, and then returns losing half of its packets. Writes to such a unit wait 10 to 30 s, and the tester also saw `EIO`. No read gave old data.

**Likely cause, from reading and not traced.** The stale copy is sealed, so writes wait for it. Any stray answer resets its stall timer, and the leader's test of what a route carries never sees a learner.

**No fix was tried.** Less patience with a sealed learner would also fail one behind a narrow link each time, and no time was left to test that trade.

**Test.** The script `lossy-stale-copy-holds-up-a-unit` in `internal/testbed/known`, expected to fail sometimes. It showed the fault in 2 of 4 runs on a loaded machine.

**Cost.** No fix, so no cost.
