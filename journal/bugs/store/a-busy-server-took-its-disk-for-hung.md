# A busy server took its disk for hung

**Found by** a fixer (a model), while profiling [a relief](../../design/relief-at-size.md#the-second-look) among 390,000 units on five cores.

**How it showed.** The store finished nothing for 7 to 16 s, though a commit has only about 250 small writes. The server logged "the disk has hung", its partners dropped its copies, and reads that waited for the relief got `EIO`.

**Cause.** A write into the cache [keeps its processor](../../design/disk-calls.md) only while such writes are quick. But their time included the wait to get a processor back.
In a busy process that is 10 to 20 ms. So one slow call made the next give its processor away, which made that one slow, for as long as the process was busy.

We first blamed the shared disk, and then the checkpoints. Dumps of the goroutines had the committer among its writes in five looks of six, and never in a sync.

**Fix.** Writes and small allocations are timed in the kernel alone, between entering and leaving the call. That links to two more functions of the runtime, `entersyscall` and `nanotime`, which it keeps for outside programs.

That passed a test with one file, and changed nothing in the lab. A call also gave its processor away if its file had had none for 50 ms, and a store writes to nine files in turn, so that fed itself too.
The pause now counts from the last write to any file of the directory. Pages then waited 0.1 to 0.8 s for the store, against 3 to 12 s.

Submissions of reads and of direct writes are still timed from outside. One serves a whole batch, so they lose far less.

**Test.** `TestWritesIntoTheCacheKeepTheProcessorOfABusyProcess`. Beside one busy goroutine, 1,000 writes to one file took 24.6 s without the fix. With nine files it fails without the second part too.
