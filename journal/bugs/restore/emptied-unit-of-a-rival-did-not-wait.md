# A unit that the rival side had emptied did not wait

**Found by** an independent tester (a model), by reading the rule that offers the only side that wrote, and then on real processes.

**How it showed.** After opposite restores, only the lower side wrote a volume, and it trimmed or zeroed all of some units. After a joint restore those units served the other side's old data at once. The commands that `status` printed for the rest then gave a mix.
The emptied copies were set aside, and `use-aside` brought them back.

**Cause.** A unit waits only if a rival's copy has data, and an emptied copy has none. That is older than the rule, which only added the mix.

**Fix.** A rival's copy with no chunks counts as data if a client has ever written it, which [its table of writers](a-read-counted-as-a-sides-write.md) shows (`found.hasData`). Its unit waits, the copy is kept, and it is [offered with its side](one-side-is-recorded-for-each-volume.md).

**Test.** `placement` `TestTheOnlySideThatWroteIsOfferedThoughItEmptiedAUnit`, and `sim` `TestAfterOppositeRestoresStatusGivesOneSideOfEachVolume`. Both fail without the fix.
On real processes the volume read new, old, new, old before. It now reads new, zeros, new, zeros.

**Cost.** After opposite restores, a unit that was emptied before the sides parted waits too.
