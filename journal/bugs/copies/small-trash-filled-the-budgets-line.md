# Small units in the trash filled the line for the copy budget

**Found by** an independent tester (a model), by reading [the fix for the order of resyncs](trash-was-refilled-first.md), and then on real processes.

**How it showed.** With 200 to 300 small units in the trash, a volume in use stayed on one copy for 19 to 30 s, where its own data took 4 s.

**Cause.** The trash's copies started first, and up to 256 of them each had a chunk in line before anything outranked them.

**Fix.** The trash has one place in that line.

**Test.** `resync` `TestAVolumeInUseDoesNotQueueBehindTheTrash` fails when the trash spends as other copies do. The tester's script now takes 6 s.

**Cost.** One more semaphore for each chunk of the trash. Speed was not measured.
