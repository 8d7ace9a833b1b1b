# A crash left `kept-*.tmp` for good

An independent tester (a model) found it by reading the server.

**How it showed.** The leftover took up to 1 MiB, and looked like a file to put back, though it may be short. It lost nothing: a chunk is overwritten only once its files have their names.

**Cause.** The sweep did not know the name.

**Fix.** The sweep deletes such a file. It runs at every start, and never while one is being written.

**Test.** `sim` `TestAHalfWrittenKeptFileIsDeleted`.

**Cost.** None.
