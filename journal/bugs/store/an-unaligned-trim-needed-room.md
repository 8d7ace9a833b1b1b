# On a full server, an unaligned trim gave `ENOSPC` after a snapshot

**Found by** two independent testers (models).

**How it showed.** A trim that began or ended inside a 4 KiB block was refused, if its volume had a snapshot or was a clone.

**Cause.** The edge is a write to the top layer, and in a clone first a `Fill`. A full server took only overwrites.

**Fix.** A trim's edges, and the fills that they need, [use the margin](../../design/room-for-the-index.md) as the trim does.

**Test.** `TestTrimsUseTheMarginOfAFullDiskAndNoMore` fails on c42e6f0d. The tester's script passes.

**What failed.** That test also showed that the primary at first refused no trim at all: it asked the store for the price of an op that had no version yet, and an invalid op costs nothing.
The scripts had passed all the same, since with runs their trims fit. An independent tester (a model) found it too, and saw by reading that the cure would refuse trims of a flattened clone,
which only cut its runs. The primary leaves that out of the price (`TestNoTrimOfAFlattenedCloneCountsAsGrowth`).

**Cost.** Such trims take up to 8 KiB of the margin each, and are refused once three quarters of it are gone.
