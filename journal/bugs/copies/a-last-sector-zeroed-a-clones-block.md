# A write of a unit's last sector zeroed the rest of a clone's block

An independent tester (a model) found it on real processes, in [a fix](a-short-last-block-could-never-be-written.md) that had not been released.

**How it showed.** With no fault, a write of 512 bytes at the end of any unit of a clone turned the block's other bytes into zeros.

**Cause.** A write counted as covering the volume's last block if it was at least as long as the end's remainder. Where a unit ends with a whole block, that remainder is zero. The fix's test had only a volume that ends inside one.

**Fix.** The rule was first limited to where there is a remainder, and then undone until it could [confirm the size](a-short-last-block-could-never-be-written.md).

**Test.** `TestAWriteOfAUnitsLastSectorKeepsTheRestOfItsBlock` fails without the fix. It also checks that such a write into a rotten block still fails. The tester's script passes.

**Cost.** None.
