# Two of three servers were lost before the third could go on alone

**Found** by CI, where the scenario `three-faults` failed once. Running it 36 times more showed a second cause. In both the unit waited, which is the safe answer.

**A needless drop, still open.** After a cut had healed, a server rejoined, and 110 ms later was dropped again with no verdict. The scenario killed the other two just then.
This looks like the known issue that three copies drop a healthy one at any brief delay (`TestBriefDelaysCostNoCopy`). We did not trace what delayed it. Its routes to the managers were still detours, and a copy now waits for those before it acknowledges, so that may have made it likelier.
The scenario excuses that failure, and only if the decisions show such a drop of the survivor.

**A copy that had only just restarted.** The audit killed and started two servers within 130 ms, so no copy was dropped, and `status` called all current at once. It then killed the partners of one of them, before that had met either. The manual says that such a copy must wait.
This failed 6 runs of 36, and 2 of 20 with c42e6f0d. The audit now reads each volume with all servers running before it kills two.

**What remains.** `status` does not show that a current copy has yet to meet its partners.

**Cost.** None: the product has not changed.
