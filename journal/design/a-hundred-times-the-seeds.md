# A hundred times the seeds

A [hedged read of old data](../bugs/copies/a-hedge-read-the-disk-ahead-of-a-replay.md) had lain beyond the seeds that the tests run. So the pure cores' seeded tests were run with a hundred times as many, on that fix, before a primary of two had its gate.

| tests | result |
| --- | --- |
| `replica`: plain, hedges, deputies, full disks, short terms, one fault | Passed, with 20,000 to 100,000 seeds each |
| `consensus`, `deputylog`, `route`, `fair`, and the checker's histories | Passed |
| `store` | 108 further seeds passed, of the 1,188 that were meant |
| `policy`, `placement`, `backup` | Did not finish in the hour, and reported no failure |
| `verdict` | **Two failures,** at seeds 76711 and 95476, where each test stopped |
| `resync`, `writers`, and others with one fixed seed | Not multiplied |

**The verdicts.** A node that misses five links of six is blamed while a few cells are unknown. One way of filling them in takes a node of the other side over its threshold, and the verdict is then `ambiguous` and blames that node.
`round.doubts` is meant to hold such blame back, but compares only the readings with none and with all of the unknown cells cut. Which of its cases lets these through was not found. It costs time and no data, so it is left as a known issue.

**A mistake.** The store's seeds are parallel subtests, and 1,200 of them in one process took over 100 GiB. That stalled the whole machine for twenty minutes. Run them a dozen to a process.
