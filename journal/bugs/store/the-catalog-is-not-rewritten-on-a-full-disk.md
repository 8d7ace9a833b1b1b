# The catalog was not rewritten on a disk that was kept full

**Found by** a developer (a model), by reading. It was not tried on real processes.

**How it showed.** A start, and the first save after an hour, write the catalog anew. With no room the server warned, and saved no edits meanwhile.

**Cause.** The new catalog was a new file.

**What failed first.** Swapping in a spare, as [`boots` does](a-start-needed-new-files-on-a-full-disk.md), served only a catalog that had not outgrown its spare. Overwriting in place would give up the only catalog at a power cut.

**Fix.** The catalog and its spare each keep twice the catalog's size, and at least 16 KiB. An edit that finds no room is already followed by a new catalog, which then fits in the spare.
The header says how much of a file counts, so every release reads one with room, and no level is needed.

**Cost.** Four times the catalog's size on the disk, and one more sync of the directory for each new catalog.

**Limit.** A catalog that doubles while the disk stays full still waits for space, as does the first one after the upgrade.

**Tests.** `TestTheCatalogIsRewrittenOnAFullDisk` and `TestEditsOfTheCatalogAreSavedOnAFullDisk`. The tests of rot and of a save's cost now look only at the part of the file that counts.
