# Two of three servers were lost before the third could go on alone

**Found** by CI, where the scenario `three-faults` failed once. Running it 36 times more showed a second cause. In both the unit waited, which is the safe answer.

**A needless drop, still open.** After a cut had healed, a server rejoined, and 110 ms later was dropped again with no verdict. The scenario killed the other two just then.
This looks like the known issue that three copies drop a healthy one at any brief delay (`TestBriefDelaysCostNoCopy`). We did not trace what delayed it. Its routes to the managers were still detours, and a copy now waits for those before it acknowledges, so that may have made it likelier.
The scenario excuses that failure, and only if the decisions show such a drop of the survivor before the fault. At first it then excused the errors of all its faults. Now it excuses only that one's, and only for a drop after the last status that showed every copy current.

A developer (a model) later traced 120 heals on busy cores. Four were followed by a drop: three for a lost race of echoes, and one for a brief silence. None came with a late round of calls to the managers, so those are the known issue.
The guess is a second cause all the same. A secondary waits 100 ms for the managers, and its primary 40 ms for it, so a cut from them costs the copy (`TestACutFromTheManagersCostsNoThirdCopy`).
No fix was built. A shorter wait leaves more writes without witnesses, and more patience [breaks the bound on stalls](brief-delays-cost-third-copies.md).

**A copy that had only just restarted.** The audit killed and started two servers within 130 ms, so no copy was dropped, and `status` called all current at once. It then killed the partners of one of them, before that had met either. The manual says that such a copy must wait.
This failed 6 runs of 36, and 2 of 20 with c42e6f0d. The audit now reads each volume with all servers running before it kills two.

**Since fixed.** `status` did not show that a current copy had yet to meet its partners. Such units count as unknown, from the server's join until it has compared them. The transcript `restart` has the moment before its first report.

**Cost.** None: the product has not changed.
