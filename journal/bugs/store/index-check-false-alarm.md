# The check of the index called a large, sound one unreadable

Found by an independent tester (a model), by reading [the new check](scrub-reads-the-disk.md). No release had it.

With an index of 37 MB, every check logged "check the disk ... invalid argument", and wrote the index anew.
The check reads past the cache through a buffer of 1 MiB. `bufio` hands a read that is larger than its buffer straight to the file, at the caller's length, and such a file takes only whole pages.

Reads are now kept smaller than the buffer. The test is `TestAReadPastTheCacheMayHaveAnyLength`. The fix costs nothing.
