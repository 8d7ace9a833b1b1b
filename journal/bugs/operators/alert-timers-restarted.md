# Alert timers restarted with the leader

**Found by** an independent tester (a model), in 6 of 12 changes of leader that it timed for it.

**Cause.** The old leader's series end at its scrape, and the new one's begin at its own. An evaluation between the two saw nothing.

**Fix.** Where no manager exports a series, the rules take its last value of the past two minutes. `last_over_time` alone would keep the old leader's value beside the new one's, and fire alerts for faults that are over.

**Test.** A case with such a gap in `TestPromtoolAcceptsTheAlerts`.

**Cost.** With no leader, an alert can go on for two minutes on old evidence.
