# A move to a server with a bad port held up a sound unit's writers

Found by an independent tester (a model), by trying to break [the pacing of writers](writers-outran-a-copy.md). No release had it.

A drain chose an empty server whose port ran at 10 Mbit/s, or lost 35% of its packets. The unit's writers outran that target, so they were made to wait for it.
They fell from 45 MiB/s to under 1, with waits of 17 to 130 s, although both copies were sound.

Writers now wait only for a target that takes at least 2 MiB/s. In the tester's script the longest write then took 0.4 s, and the drain that writers used to outrun still ended in 17 s.

The test is `TestACrawlingTargetHoldsUpNoWriter`. Its first draft wrote to one chunk only, and passed without the fix.

The cost is that a move to such a target may never end while the writers go on, as in 54d7575. The same test marks that as an open bug. The unit keeps its two copies meanwhile.

Another tester (a model) showed what a fixed limit leaves: with a target of 20 Mbit/s the writers still waited 15 to 17 s, with no error.
Now they also stop waiting for a target once one write has waited a third of the deadline. The move then stops gaining, and the planner gives it to another server, as it does with any that stalls.
In that script the longest write took 6.7 s, and the writers were back at 43 MiB/s within 25 s. The test is `TestAMoveThatWouldHoldWritersTooLongEndsElsewhere`.

## Why no rule gives both

Let writers keep D bytes in flight, all over the unit, and let no write wait longer than W. They then write at least D/W bytes a second. A target that takes less falls behind for ever.
And if it were counted all the same, every write would wait for it. So with no better target, either the move waits for the writers or they wait for it, and with two sound copies the move waits.
That is the cost: a move that only such a target can take does not end while those writers go on. Before, it ended if the target took 2 MiB/s.

The limit on waits could not replace the one of 2 MiB/s. A writer with little in flight never waits long, and would be held to under 1 MiB/s for the whole move.

We also tried waiting for any target that takes a third of a MiB a second. In 3 runs of 3 a write then took 1 to 5 s, and the move still had not ended when the test looked. We did not keep that.
