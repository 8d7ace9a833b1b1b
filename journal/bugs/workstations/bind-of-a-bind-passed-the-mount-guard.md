# A bind of a bind passed the mount guard

**Found by** an independent tester (a model), on real processes.

**How it showed.** The host bound a folder of the disk to the place that a container named. With the disk not mounted, the server started, and was refilled onto the root file system.

**Cause.** The guard looked for the old path at the end of the new one, which holds for a single bind only.

**Fix.** The note also has the file system's number. An empty folder is refused if both that and its source have changed.

**Test.** `TestBindOfABindOfAMissingDiskIsRefused`.

**Cost.** A new disk that is bound from a folder of another name is refused until the note is deleted, as the message says.
