# An old release was told to empty its disk

**Found by** a tester (a model), on the programs as separate processes.

**How it showed.** A server with shards was started on a release that lacked the cluster's level. The managers said that a restore had missed its disk, and advised an empty folder. That disk had an only copy.

**Cause.** The old release reported its shards as units, and the log looked for unknown units before it checked the level.

**Fix.** The leader checks the level before anything else.

**Tests.** `TestAServerThatIsTooOldIsToldSoAndNothingElse`.
