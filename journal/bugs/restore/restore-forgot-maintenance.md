# A restore forgot maintenance, paused moves and a lost server's kept files

**Found by** an independent reviewer (a model), in the manual, and then shown in the simulation.

**How it showed.** Moves that were paused after the backup ran again, and maintenance ended, or came back. A server that was given up could be removed with no word of the `kept-*` files that it had gained since.

**Cause.** No server acts on these, so none was told, and no catalog had them.

**Fix.** They travel with the settings (`cluster.Upkeep`), as does rebalancing. `finish-restore` names the servers with such files that it gives up, since one that joined after the backup has no record to mark.

**Tests.** `TestARestoreKeepsMovesPaused`, `TestARestoreKeepsMaintenance` and `TestARestoreKeepsWhatTheCatalogsKnewOfAGoneServersFiles` all fail without the fix.

**Cost.** It holds from level 7. Each switch sends every node a delta, and so does a server's first or last kept file.
