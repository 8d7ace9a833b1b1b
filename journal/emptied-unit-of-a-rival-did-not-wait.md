# A unit that the rival side had emptied does not wait

**Open.** **Found by** an independent tester (a model), by reading the rule that offers the only side that wrote, and then on real processes.

**How it showed.** After opposite restores, only the lower side wrote a volume, and it trimmed or zeroed all of some units. After a joint restore those units served the other side's old data at once. The commands that `status` printed for the rest then gave a mix.
The emptied copies were set aside, and `use-aside` brought them back.

**Cause.** A unit waits only if a rival's copy has data, and an emptied copy has none. That is older than the rule, which only added the mix.

**Why it is open.** It was found too late for a fix to be tested, and none was built. An empty copy whose generation shows a write should count as data.
We kept [that rule](advice-preferred-a-side-that-wrote-nothing.md) because the old bug was worse: in the usual case, where only one side was used, it could offer the idle side.

**Test.** `placement` `TestTheOnlySideThatWroteIsOfferedThoughItEmptiedAUnit` is expected to fail.

**Cost.** No fix, so no cost.
