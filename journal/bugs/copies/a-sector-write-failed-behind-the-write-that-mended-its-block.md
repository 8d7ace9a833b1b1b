# A sector write failed behind the write that mended its block

**Found by** an independent tester (a model), on real processes. It came with [failing overdue sector writes together](sector-writes-behind-a-failed-one-stopped-the-unit.md), and was never released.

**How it showed.** A block was bad, and its other copy away. A client sent a sector write, a write of the whole block, and another sector write. The second succeeded, but the third got `EIO`.

**Cause.** When the first write's wait timed out, every overdue write to part of that block failed with it, wherever it stood in line.

**Fix.** Only those ahead of the first write that covers the block fail (`needing`, in `gateway/aside.go`).

**Test.** `TestASectorWriteIsServedBehindAWriteThatMendsItsBlock` fails without the fix.

**Cost.** None is known. Speed was not measured; only the path after a time-out changed.
