# A replaced disk said that its successor could be unmounted

**Found by** a developer (a model), by reading.

**How it showed.** A hung disk was replaced by a reload, and later woke. The process then logged "stopped, and its disk can be unmounted" under the server's name, which the new disk had by then.

**Cause.** That line is logged when the old disk's last call returns, and named only the server.

**Fix.** The line names the directory. If the bay has a successor, another line says that the former disk has been let go, and that the successor must stay mounted.

**Test.** `TestAReplacedDiskDoesNotOfferItsSuccessorForUnmounting`.
