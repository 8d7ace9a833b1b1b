# Siblings that were not asked lost the writes before their goodbyes

**Found by** a developer (a model), by reading, and an independent tester (a model), on real processes.

**How it showed.** A limited sharer sent 40 writes and `DISC`, and wrote on another connection. Most of the 40, none acknowledged, were dropped if either was on an `attach`'s port, or the first's gateway had been paused as the second opened.

**Cause.** A first write asked only the siblings that its handshake had counted. An `attach` neither told others of its leftovers, nor asked for theirs.

**Fix.** Every listed sibling is asked, wherever it is. Questions to and from an `attach` need level 7.

**Tests.** `TestAFirstWriteDropsNoLeftoversOfASiblingThatItCouldNotCount` and `TestASharerThatChangesPortsDropsNoWriteBeforeItsGoodbye` fail without it. The tester's script passes. `TestManyIdleSiblingsHideNoLeftovers` is a guard.

**Cost.** Such a first write waits up to 120 ms more for a silent gateway, and a heartbeat more for an `attach`.

A sibling that is silent then too is still fenced, as a dead gateway's must be.
