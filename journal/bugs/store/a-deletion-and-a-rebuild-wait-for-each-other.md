# A deleted snapshot and a dead server's rebuild waited for each other

**Found by** an independent tester (a model), on real processes in 5 runs of 5, as a twin of [the same with a stale copy](a-deletion-and-a-stale-copy-waited-for-each-other.md). c42e6f0d has it too.

**How it showed.** Three servers were 75% full, half of it a snapshot, and one died. Its units fitted nowhere, so the operator deleted the snapshot. That freed nothing, and the units stayed on one copy, even after `disk-lost` and `drain`.

**Cause.** A merge went on beside a server that is down only while the primary was full. But a rebuild stops when its target would pass 85%, which the primary does not know.

**What failed.** Merging beside every server that is down fails `TestADeletionWaitsForAStaleCopyAndSaysSo`, and rightly so.
Each merge beside a stale copy [weakens the proof of its blocks](checksums-that-rot-after-a-merge.md), and every reboot would then pay that.

**Fix.** From level 7 the leader names, in `wire.Prune`, the servers whose stale copies are due to be replaced and fit nowhere. Merges go on beside those.

**A second cause.** In the simulation the deletion then ended, and the rebuild still did not. Until a unit is measured the leader goes by its size, which leaves out snapshots.
So the move had begun, and had paused with 24 MiB of a unit that now held 16. Its own copy kept its target full.
Cancelling the move freed nothing, since a server deletes no copy of a unit that has only one.
So such a move now goes on, and a full target takes the chunks that only overwrite, after which the merged layer is removed.

**Tests.** `TestADeletionAfterAServerDiesMakesRoomForItsRebuild` failed with the first cause mended and not the second. The tester's script passes.

**Cost.** More merges run beside a stale copy. They begin only when the rebuild is due, so after `rebuild-after` and any `cooldown`. Until `upgrade finish` the two still wait.
