# A restore served a pair whose unit had moved to a server that is gone

**Partly open.** It was suspected by a model, from reading the restore. The simulation shows it.

**How it shows.** A unit moves, and both its earlier servers stop before their catalogs have any of that. The target writes alone, and is lost with the managers.
After `finish-restore --gone`, the two old copies both take themselves for current, and are served without `accept-loss`. The command's own warning is the only one.

**Cause.** Two current copies were taken to show that no other server had the unit.

**Fix.** With a server gone, a pair shows that only if one of the two was not `down` according to the newest catalog.

**What stays open.** If no other server outlived the pair, no disk that is left differs from one on which nothing moved. A move would have to wait for a catalog to be saved, and the catalog
would have to name the target. That was not tried: it would stop the drain of a server whose disk takes no more files.

**Tests.** `sim` `TestARestoreDoubtsAPairThatWasDownWhileAServerThatIsGoneRan`, and `TestARestoreKnowsOfAMoveThatOnlyAServerThatIsGoneOutlived`, expected to fail. Neither was run on real processes.

**Cost.** After `--gone`, a unit whose two servers went down together, before the rest, waits for `accept-loss`.
