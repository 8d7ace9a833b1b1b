# The first start after the upgrade did not join on a full XFS

**Found by** an independent tester (a model), on real processes. c42e6f0d has it at every restart.

**How it showed.** Another program kept a server's XFS full. Restarted on this release, the server spent its ballast, and had not joined 18 s later. Nothing was lost.

**Cause.** c42e6f0d leaves no [spares](a-start-needed-new-files-on-a-full-disk.md) for `boots` and `boots.copy`, and none could be made.

**Fix.** With no room for a spare, each file is overwritten in place, but only while the other is sound and synced. A crash leaves that one, which at worst lacks what was being recorded.

**Tests.** `TestAStartIsRecordedOnAFullDiskThatHasNoSpares` fails without the fix. `TestTheOnlyRecordOfStartsIsNotOverwrittenInPlace` guards the condition.

**Cost.** A few more syncs, on such a disk only. A damaged `boots.copy` is [mended first](a-damaged-copy-of-boots-stopped-a-start.md).
