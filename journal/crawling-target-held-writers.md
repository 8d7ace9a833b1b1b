# A move to a server with a bad port held up a sound unit's writers

Found by an independent tester (a model), by trying to break [the pacing of writers](writers-outran-a-copy.md). No release had it.

A drain chose an empty server whose port ran at 10 Mbit/s, or lost 35% of its packets. The unit's writers outran that target, so they were made to wait for it.
They fell from 45 MiB/s to under 1, with waits of 17 to 130 s, although both copies were sound.

Writers now wait only for a target that takes at least 2 MiB/s. In the tester's script the longest write then took 0.4 s, and the drain that writers used to outrun still ended in 17 s.

The test is `TestACrawlingTargetHoldsUpNoWriter`. Its first draft wrote to one chunk only, and passed without the fix.

The cost is that a move to such a target may never end while the writers go on, as in 54d7575. The same test marks that as an open bug. The unit keeps its two copies meanwhile.

Another tester (a model) showed what a fixed limit leaves: with a target of 20 Mbit/s the writers still wait 15 to 17 s, with no error. That is open. Choosing another target would be the better cure, and was not tried.
The script `move-target-just-above-the-crawl-limit-stalls-writers` is expected to fail.
