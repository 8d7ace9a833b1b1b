# A renewed writer made the log forget a later idle connection

**Found by** an independent tester (a model), on real processes.

**How it showed.** A tag's writer was fenced during a pause, by a tool that sent no goodbye. The tag opened an idle connection, and the writer went on. Another client wrote while the idle one's gateway was paused. The idle client reconnected, and overwrote that.

**Cause.** The writer's entry had been merged with the lost tool's, so its renewal no longer knew when it had opened. It passed for the idle client's move to another gateway.

**Fix.** A plain connection that renews without an entry is taken to have opened before all others.

**Test.** `placement` `TestAWriterWhoseVisitWasMergedStillCameBeforeAnIdleConnection`. The tester's script failed before, and passes now.

**Cost.** If that client had really left a dead gateway, it needs `volume readmit` when another writes before that gateway is back. Speed was not measured.
