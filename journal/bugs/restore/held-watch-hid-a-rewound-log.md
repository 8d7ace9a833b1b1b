# A held watch hid a rewound log

**Found by** a developer, when `TestRewoundLogDecidesNothing` failed in about 1 run of 50.

**How it showed.** Managers that were put back under running servers went on taking commands for up to 20 s before they asked for a restore. It was seen only in virtual time.

**Cause.** A server's watch can be older than its reports, and a manager then goes by the reported epoch. If that epoch may be lost, it ends the watch, since the next one carries the proof.
It asked that only as it read the report. If that was before the new leader had left its gap, the watch was held for its full time.

**Fix.** The manager asks again whenever the watch wakes.

**Test.** `TestAWatchThatAReportHasOvertakenEndsWhenAGapHidesThatEpoch` fails without it. The first test is unchanged, and its case that failed passed 250 runs.

**Cost.** One more look at the state when such a watch wakes.
