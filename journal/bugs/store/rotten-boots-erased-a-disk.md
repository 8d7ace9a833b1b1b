# One bad bit in `boots` made a restore erase the disk

**Found by** an independent tester (a model), by following every path that deletes data, and then on real processes.

**How it showed.** A restore ignored the server's disk, and finished only with `--gone`. The server then joined and deleted every copy. The same file's loss let a disk join another cluster.

**Cause.** A rotten or missing file was taken for a blank one. That forgot the cluster and the server's name, on which every check of a disk rests.

**Fix.** The file is written twice, as `boots` and `boots.copy`, and either will do. A store with data and neither file refuses to start: nothing shows whose it is, and every cluster numbers its volumes alike. See also [Deleting by absence](../restore/deleting-by-absence.md).

**Test.** `TestEitherListOfStartsWillDo`, `TestDataOfNobodysIsLeftAlone`.

**Cost.** One more small synced file at each start and stop. A server whose one file has rotted before its first start on this release no longer starts on that folder. The file's format is unchanged.
