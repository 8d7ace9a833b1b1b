# The leader's own look put off a verdict

**Found** by the project's own simulation. `TestManyLateServersCostFewWitnesses` failed 5 runs of 500: a paused server was given up after up to 338 ms, where 330 are allowed. Most runs took 295 or 315.

**Cause.** Once many suspects have been acquitted, the leader [looks alone](../../design/the-work-of-a-lost-rack.md) for 120 ms before it asks witnesses. That time counted towards their usual wait, but not towards the patience that recent hiccups had earned.
So that patience, 127 to 141 ms in the traced runs, began only after the look. It came to seven or eight probes of 20 ms. A run failed if it took eight, and the partner had waited over 40 ms before it asked.
The twin: a hiccup that outlasted the look was remembered as 120 ms shorter than it was.

**Fix.** The look counts in both. A verdict still needs most witnesses to have missed the server for a whole probe.

**Test.** `TestTheLeadersOwnLookChangesNoVerdictsTime` fails without the fix. The twin has no test of its own. The story, unchanged, then passed 1,000 runs, most in 275 ms.

**Cost.** None on a request's path. While the leader looks alone first, hiccups earn the patience that they do at other times: up to 120 ms less than before for short ones, and up to 240 ms more for long ones.

**Wrong guess.** That the reads' new wait for the managers had moved the times. The story only writes.
