# The first start after the upgrade did not join on a full XFS

**Found by** an independent tester (a model), on real processes. c42e6f0d has it at every restart.

**How it showed.** Another program kept a server's XFS full. Restarted on this release, the server spent its ballast, and had not joined 18 s later. Nothing was lost.

**Cause.** c42e6f0d leaves no [spares](a-start-needed-new-files-on-a-full-disk.md) for `boots` and `boots.copy`, and none could be made.

**Still open.** `TestAStartIsRecordedOnAFullDiskThatHasNoSpares` shows it.

**What was tried.** With no room for a spare, overwrite each file in place, but only while the other is sound and synced. That passed this test and the tester's script.
It was tried together with a change to the replay, which can write blocks that were trimmed and then made bad, and so fail on a full disk.
`TestCrashesWithLayers` then failed once, with "the store has stopped: input/output error". The failing seed passed 39 more runs with the replay's change, and 38 without. The cause was not found, so neither change was kept.
