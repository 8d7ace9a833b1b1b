# Two restores filled a server together

**Found by** a developer (a model), as the remainder of [an earlier fix](restore-filled-the-servers.md).

**How it showed.** Two restores each passed the check for space. Together they filled the servers, both stopped, and their unfinished volumes kept the servers full.

**Cause.** The check ran once, at the start. Any other writer could overtake it in the same way.

**Fix.** A restore counts what each unit has yet to gain, and compares that with the servers' reports every second. It pauses once the rest no longer fits.
It gives up if that lasts 3 s, and 15 s more for each newer restore, or if it meets `ENOSPC`. If it made its volume in this run, it deletes that, as a refusal at the start does.

**The first form failed,** as an independent tester (a model) showed on real processes. It stopped at the first short report, so two equal restores both deleted their volumes.
It also counted writes as done while they still queued, so that it would never stop for its own. Two restores that missed by 112 MiB then filled the servers.
The pause mends both. The count can now err on the safe side, since a false alarm costs only a moment.

| option | what became of it |
| --- | --- |
| A reservation in the log | Not built. Only restores would heed it, since volumes are thin, and a killed restore would leave one behind. |
| Count other unfinished volumes at their full size | Not built. It would refuse thin volumes that are restored side by side after a disaster. |
| **Check again while writing** | Chosen. It covers every other writer too. |

**Cost.** One question to the managers each second. A restore that is stopped loses its progress. In three alternate runs, 256 MiB took 0.70 to 1.12 s before, and 0.67 to 0.81 s after. That was on three busy EPYC cores, with 0.7 s stolen.

**Limit.** Reports are about a second old. Two restores that miss by only a few seconds' writing can still touch `ENOSPC`, and both then give up. A resumed restore keeps its volume, and says how to delete it.

**Tests.** `TestARestoreStopsOnceAnotherHasTakenItsSpace`, on real processes, and `TestOfTwoRestoresThatAreShortOfSpaceOnlyTheNewerGivesUp`.
