# `lab chaos` failed P4 on busy cores

**Not a bug.** **Found by** a developer (a model) in a 20-minute run on four busy cores, and by an independent tester (a model) in a shorter one.

**How it showed.** 30 s after the faults of seed 3, the writer behind `attach` had a longest stall of 5.7 s, with no error. The same seed passed on eight idle cores.

**Cause.** Each client's requests fall due at 200 a second whether or not it can send them, and a writer has four under way. A stall counts from when a request fell due.
So a writer passes only if it has also worked off all that fell due during the faults. That is a matter of speed, which P4 does not promise.

**Evidence.** The failing writer was being served 571 requests a second. With four under way, each took 7 ms on average.
That run's logs are lost, so seed 3 was run again, with two labs on three cores. In two runs the load also printed, each second, how far behind it was and its longest wait from sending.

| run | result | writer behind `attach`, 1 s and 33 s after the faults | any client's longest wait from sending |
| --- | --- | --- | --- |
| Unchanged | fails P4, with no error | stalls of 160 s at the end | not measured |
| Printing | the same | 166 s and 132 s behind | at most 0.12 s from the second second on |
| Printing, beside builds and other labs | the same | 174 s and 167 s behind | at most 1.19 s from the third second on |
| Unchanged, with `--rate 20`, beside that run | passes | | |

No request failed once the faults were over, and the readers, which have 512 under way, caught up within 1 s and 13 s.

**What changed.** Only the test beds' page, which says how to tell this. To count from sending [was tried before](../../design/planted-bugs.md), and undone because it made the test weaker.

**Cost.** None.
