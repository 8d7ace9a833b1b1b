# A unit that was empty when its copy crashed was never relieved

**Found by** an independent tester (a model), with real processes. It failed in 3 runs of 3.

**How it showed.** A server crashed, and one of its units then took its first writes. The primary lost its disk, and the server returned. The deputy had all that the unit ever held, yet the unit gave `EIO`, even after `accept-loss`. New and sparse volumes have such units.

**Cause.** A restarted copy with no head may be half filled, so it took no log. A unit that was never written has no head either.

**Fix.** Such a copy takes the log if its store has never had a head, and has no chunk and no layer. The log must still begin at the copy's mark, which is the unit's start. After an accepted loss that mark may stand for other data, so the old refusal stays there.

**Test:** "A copy that restarts with a unit that was never written" in `replica/testdata/deputy`.
