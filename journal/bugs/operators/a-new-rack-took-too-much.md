# A change of rack put too much in one rack

**Found by** a design review (a model) in the simulation, and then a tester (a model) on the programs.

**How it showed.** A primary restarted in its deputy's rack, so writes went to one rack with no approval. A server with only shards restarted in a rack that had three of its set, and that rack's loss made the archive unreadable.

**Cause.** The check of a new rack looked only at copies.

**Fix.** It looks at deputies and shards too, in the log from level 9, and at the leader and in `server --check` at any level.

**Tests.** `TestAPrimaryMayNotRestartInItsDeputysRack` and `TestAServerMayNotJoinARackThatHasThreeShardsOfItsSet`.
