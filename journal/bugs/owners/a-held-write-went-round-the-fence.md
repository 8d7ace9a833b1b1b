# A write that waited behind a fenced one undid a twin's

**Found by** an independent tester (a model), by reading. The simulation then showed it. It was not tried on real processes.

**How it showed.** Two writes to one block of a shared volume waited in an `attach` that was cut off. Another `attach` of its credential wrote the block. When the links healed, the first write got `EIO`, as it should. The second landed on top of the twin's.

**Cause.** Only a write that met the fence was checked for having been overtaken. One that was held behind it, or stood aside, took the new generation with its number.

**Fix.** Every write carries the generation under which it started. All are numbered in one place, which gives up those of an overtaken generation unsent.

**Test.** `TestAHeldWriteIsNotSentAfterATwinHasWritten` fails without the fix. No test has a write that stands aside.

**Cost.** One assignment and one comparison for each write, not measured. Those writes now get `EIO` too.

**Left.** A write that `attach` first takes from its socket after it has learnt of the fence counts as new, however long a relay has held it.
