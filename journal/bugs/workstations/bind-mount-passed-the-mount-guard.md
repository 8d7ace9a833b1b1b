# A bind mount of an unmounted disk passed the mount guard

**Found by** an independent tester (a model), by reading the code and then on real processes.

**How it showed.** The server's folder was bound from its disk's mount point, as a container's volume is. With the disk unmounted it joined as empty, and was refilled onto the file system below.

**Cause.** The guard noted only where the device number changes. A bind mount from another file system changes it at the same place.

**Fix.** The note also has the folder's path within its own file system, from the kernel's table of mounts. An empty folder is refused if that path has gained a prefix, as it does when the mount point is uncovered. Managers use the same guard.

**Test.** `TestBindMountOfAMissingDiskIsRefused`, `TestSourceIsThePathWithinTheFileSystem`.

**Cost.** A deliberate move from a disk's root to an empty subfolder, bound at the same place, needs the note deleted. Before Linux 5.8 the path cannot be learnt, and the start warns.
