# A deleted snapshot and a dead server's rebuild wait for each other

**Open.** **Found by** an independent tester (a model), on real processes in 5 runs of 5, as a twin of [the same with a stale copy](a-deletion-and-a-stale-copy-waited-for-each-other.md). c42e6f0d has it too.

**How it shows.** Three servers were 75% full, half of it a snapshot, and one died. Its units fitted nowhere, so the operator deleted the snapshot. That freed nothing, and the units stayed on one copy, even after `disk-lost` and `drain`.

**Cause.** A merge goes on beside a server that is down only while the primary is full. But a rebuild stops when its target would pass 85%, which the primary does not know.
Nor does the merge look at a disk that is declared lost. And a full primary stops merging as soon as it is no longer full: in one of the tester's runs it freed 1 MiB of about 19.

**What was tried.** Merging beside every server that is down ends the wait in the simulation. It fails `TestADeletionWaitsForAStaleCopyAndSaysSo`, and rightly so.
Each merge beside a stale copy [gives up the proof of its blocks](checksums-that-rot-after-a-merge.md), and every reboot would then pay that.

**The next step.** The leader could say in `wire.Prune`, from level 7, that a unit's rebuild lacks room. That was not built. It too widens the merges that can cost a block, and no tester was left to attack it.

**Tests.** `TestADeletionAfterAServerDiesMakesRoomForItsRebuild` is expected to fail, with the server down and with its disk declared lost. `TestADeletionBeforeAServerDiesMakesRoomForItsRebuild` is its control.
