# After `disk-lost`, the wrong copies were weighed

**Found by** an independent tester (a model): two cases on real processes, and a third by reading.

**How it showed.** A server that had been removed turned up with later writes, and [the unit did not stop](disk-lost-served-old-data-for-good.md). A disk whose copies were stale before the declaration turned up, and its unanswered writes stopped healthy units.

**Cause.** Whether to weigh a returning copy was read from its server's record. That is gone after a `remove`, and does not say which copies were current.

**Fix.** A unit that forgets a copy which the declaration set aside notes the server's name, in `Awaited`. Only those strays are weighed. A stale copy that is kept for its blocks is marked as stale.

**Tests.** `TestUnitStopsWhenARemovedServerTurnsUpAhead`, `TestDiskThatWasStaleBeforeItWasDeclaredLostStopsNothing`, `TestStaleCopyThatIsKeptForItsBlocksIsNotWeighed`.

**Cost.** The managers keep a name and an epoch for each such copy, until a loss is accepted.
