# A guest that was saved unheard could be resumed

**Found by** an independent tester (a model), with a bare client, and by reading.

**How it showed.** An outdated guest reconnected, got a read-only export, and disconnected there in order. Resumed under a new start, it overwrote another client's block. So did one that was saved with no connection.

**Cause.** A run shut out its tag's other starts only once the log had heard its goodbye. The log does not list read-only connections, and a guest with no connection says none.

**Fix.** The goodbye no longer matters to that. An outdated run shuts out every start of its tag, unless a later run has taken its place and is not outdated itself.

**Test.** `sim` `TestAGuestThatIsSavedOnAReadOnlyConnectionIsOutdated` and `TestAGuestThatIsSavedWithNoConnectionIsOutdated`. The tester's script passes on real processes.

**Cost.** A guest that crashed, and whose volume another client then wrote, needs `volume readmit` before it boots, as one that shut down in order does.
