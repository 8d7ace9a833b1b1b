# The catalog is not rewritten on a disk that is kept full

**Found by** a developer (a model), by reading. It was not tried on real processes.

**How it shows.** A start, and the first save after an hour, write the catalog anew. With no room the server warns, and tries again. By reading, it saves no edits meanwhile, and tells the leader so, which asks other servers.

**Cause.** The new catalog is a new file.

**Still open.** `TestTheCatalogIsRewrittenOnAFullDisk` shows it.

**What was tried.** Swapping in a spare, as [`boots` does](a-start-needed-new-files-on-a-full-disk.md). That serves only a catalog that has not outgrown its spare, and an edit that needs another block still fails. It was not kept.
Overwriting in place would give up the only catalog at a power cut. A whole fix keeps room ahead in both files, whose header already says how much of them counts.
