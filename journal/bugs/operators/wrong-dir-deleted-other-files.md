# A wrong `dir` deleted other people's files

**Found by** an independent tester (a model), by following every path that deletes data, and then on real processes.

**How it showed.** A server was started on a folder with `index-2026.csv` and `damaged-reel.mov`, and deleted both. Files called `manifest` or `catalog` went too.

**Cause.** The store's and the damaged files' names were matched by prefix, and any file with one of the server's names was taken for its own.

**Fix.** Names are matched whole. A folder with any such name is refused, unless a manifest, a list of starts or a catalog shows by its checksum that a server wrote it. A folder with only other names still works.
A manager had the same fault, by reading: it took any file called `log` for its own, rotten. One with no sound record is now kept as `log.unreadable-CHECKSUM`.

**Test.** `TestServerLeavesOtherPeoplesFilesAlone`; `consensus` `TestAFileThatIsNoLogIsKept`.

**Cost.** A store that has lost all of those files at once is refused, and no longer refilled in place.
