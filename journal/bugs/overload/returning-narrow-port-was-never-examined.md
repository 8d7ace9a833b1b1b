# A server that returned behind a narrow port was never examined

**Found by** a developer (a model), on real processes: three servers, 60 MiB/s of writes, and one port narrowed to 1 MiB/s. Now and then the verdict was `down`, never `slow`, and writes waited 10 to 38 s.

**Cause.** The port [passes for a dead machine](narrowed-port-passes-for-dead.md), which by itself holds up nobody. The waits come once the verdict is lifted.
The server then has only stale copies. The writers of an only copy wait for its learner, first [by the throttle](narrow-stale-copy-failed-its-writers.md), and then from its seal on.
But a server doubted its link only as a primary, and the leader examined only a suspect's port. A learner that keeps answering is neither.

**Was it new?** The gap is old, but it had become easier to reach. These ran side by side on a busy machine, for 8 to 35 s each.

| runs in which a write waited over 9 s | ebe9bbfb | before the fix | with it |
| --- | --- | --- | --- |
| The port narrows | 0 of 32, with 11 `down` | 5 of 41, with 13 `down` | 0 of 9, with 2 `down` |
| The server is paused for 3 s, and wakes behind the narrow port | 2 of 3 | 3 of 3 | 0 of 12; longest wait 1.3 s |

A guess that was not tested: before the [probe budget](../../design/probe-budget.md), padding kept the port so full that learners seldom got far.

**Wrong guesses.** The scheduler, hedged reads, and trials refused for want of budget were suspected. ebe9bbfb has none of them.

**Fix.** When an only copy's write has waited 60 ms for a learner, its server tells the learner's server and the leader, five times a second at most. Each makes its usual comparison, so the evidence for `slow` is unchanged.

| step, in the simulation | longest wait with a fair port | with one queue |
| --- | --- | --- |
| Before | 31 and 91 s | 65 and 102 s |
| Throttled writes make the learner's server look | 6.4 and 6.6 s | 24 and 63 s |
| They make the leader look too | up to 6.2 s, of 12 | 3 to 7 s, and once 39 s, of 12 |
| So do writes that wait for a sealed learner | up to 0.25 s, of 16 | up to 0.29 s, of 16 |

The log of the 39 s run was not kept. It named nobody, and none of 80 runs after the last step did the same. If it returns, see whether the server stayed `down`: the leader examines no port then.

**Test.** `sim/disks` `TestAServerThatReturnsBehindANarrowPortIsNamedSlow`.

**Cost.** Such a server is no longer filled. Its units stay on one copy until it is quick or they are rebuilt elsewhere, as after any `slow` verdict.

**What is left.** The first verdict can still be `down`. In 2 of the 21 real runs with the fix no `slow` followed within the run, and no write waited 0.7 s.
With only two servers, or with [starved witnesses](starved-witnesses-name-no-slow-port.md), nobody can be named, and writers wait as before.
