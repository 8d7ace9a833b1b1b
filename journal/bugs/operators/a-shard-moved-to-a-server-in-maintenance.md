# A shard moved to a server in maintenance

**Found by** a tester (a model), on the programs as separate processes.

**How it showed.** During a drain, `maintenance on` accepted a move's target together with another rack. The move ended, the old shard was deleted, and stopping those servers made the archive unreadable.

**Cause.** A move checked its target only at its start.

**Fix.** The leader cancels a move whose target has begun its maintenance, and from level 9 the log does not end one. The rebuild of a shard that cannot be read goes on, since it takes nothing away.

**Tests.** `TestNoShardMovesToAServerThatHasBegunItsMaintenance` and `TestAMoveIsCancelledOnceItsTargetRests`.
