# `node remove` said nothing of a server's kept files

**Found by** a developer (a model), by reading the code.

**Cause.** The command looked only at copies. But [a kept file](resync-destroyed-what-it-could-not-prove.md) may be a block's last good copy, and `status` stops naming a server once it is removed.

**Fix.** The command asks first, and the API needs `force`, if the server's last report had such files. The removal deletes none of them.

**Test.** `TestAServerWithKeptFilesIsRemovedOnlyByForce` in `sim`. It was not tried on real processes.

**Cost.** The API's nodes gain `kept_files`. A leader that has had no report from the server, as when it was down before the election, does not know of its files.
