# A salvage passed over writes that a refilled chunk did not show

**Found by** an independent tester (a model), on real processes, within half an hour of the [salvage](../../design/salvaging-a-log.md)'s landing. No release had it.

**How it showed.** A snapshot was deleted and merged while one copy was away, and the primary was lost during that copy's refill. After `accept-loss`, 9 of 24 logged writes read as their older data.
Logged blocks that had rotted on the primary gave `EIO` in the same way, though the former deputy had them.

**Cause.** The salvage left a write out if a refill had brought its chunk. We had taken a refill to go from the top layer down, but a layer that the primary has merged away goes last, and hides the new chunk until then. A refilled chunk can also list blocks as missing.

**Fix.** It looks at what a read of those very blocks would find, from the top layer down to the logged one. The write is left out only if all of that came from the refill, and none of it is missing.

**Tests.** `TestASalvageWritesOverALayerThatThePrimaryHasMergedAway` and `TestASalvageGivesABlockThatThePrimaryCouldNotRead`.
