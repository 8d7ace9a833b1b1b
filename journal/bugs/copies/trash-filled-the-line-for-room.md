# The trash went first where a link set the pace

**Found by** an independent tester (a model) of [the earlier fix](trash-was-refilled-first.md), as a lead. A developer (a model) then showed it in the simulation and on real processes.

**How it showed.** A server came back empty behind a port of 8 MiB/s. With 300 small units in the trash, a volume in use with 4 s of data stayed on one copy for 23 and 28 s. With the trash emptied it took 6 s.
A volume in use with small units did not show it, since its copies joined the line as early as the trash's.

**Cause.** A chunk asks once whether it is outranked, and then waits for the budget and for room. Up to 256 chunks of the trash had asked before any volume in use began.
[The line for the budget](small-trash-filled-the-budgets-line.md) had been mended. With a large budget they passed it at once, and filled the line for room, where chunks wait for a slow link or disk.

**Fix.** For each learner's server, one chunk of the trash at a time asks and joins those lines. The others ask when their turn comes. The case now takes 6 s.

**What failed.** One place in the line for room, after the asking. The trash then still filled all the room that the volume in use left, and shared the link with it: the simulated case went from 89 s to 51 s, and with the fix to 23 s.

**Test.** `sim` `TestAVolumeInUseIsRefilledBeforeTheTrashBehindANarrowPort` failed 6 times of 6 without the fix. A slow disk was tried only in the simulation, where the trash did not go first even before the fix.

**Cost.** A unit of the trash that is slow to read holds up the trash's other copies to the same server, though no volume in use. With no cap, 620 MiB of trash alone took 3.5 s where it took 3.2 s, in two runs each.
As before, a volume that is undeleted keeps its place behind the chunks of the trash that already wait.
