# Steady trims stopped the deletion of the newest snapshot

An independent tester (a model) found it on real processes.

**How it showed.** While a client trimmed whole MiBs, under 200 a second, a deletion freed about 5 of 64 MiB in 40 s. `status` blamed copies that were current.

**Cause.** Such trims always went to the top layer, even while it was merging, and so refilled it. And a merge's pass gave up whenever one was not yet durable.

**Fix.** A trim goes below a merging layer that has none of its chunks, as a write does. A merge no longer minds trims of other chunks: its hold keeps out those of its own.
That passed the tester's script, but not a test that repeats a trim of two MiB: it brought each merged chunk back while the other was left. So the wholly zeroed chunks of one GiB are now merged in one step.
A trim of over 1 GiB of one unit still goes to the top, since looking would hold the unit's lock for too long. So does one across two such steps. Either can put a deletion off only if it is repeated without a pause.

**Test.** `TestSteadyTrimsStopNoDeletion` and the tester's script fail without the fix, and pass with it.

**Cost.** While the top layer merges, a trim looks up each of its chunks in memory.
