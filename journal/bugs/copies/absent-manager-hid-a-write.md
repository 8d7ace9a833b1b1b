# A manager that was away hid a write

**How it showed.** In simulation. One manager alone heard of a write. It was away while the unit's copies were put back and the gateways restarted, and old data was served.

**Cause.** The leader asked the managers for their floors before it admitted a server, but took silence for "none".

**Options.** These were reasoned, and only the last was built.

| design | outcome |
| --- | --- |
| Admit no server until every manager answers | A dead manager would stop every restart, even beside a running partner. |
| Each restarted copy asks every manager, as it asks the gateways | A manager that dies after the join blocks too, and only its removal ends the wait. |
| The leader tells a joining server whether a manager was silent. Only then does the server ask it for floors again | Chosen. With every manager there it adds no call. A copy for which a running partner vouches never waits. |

`managers release` excuses the silent managers until they next answer. After a power cut with a manager away, the others need that command anyway, so the operator has no new step.
A floor must not be weighed like a receipt: it names no term, and a restart can begin a term without a new epoch, so a right disk would look forked.

**Cost.**

Seconds from the command to the first right read, in a lab of three managers, two servers and a gateway on three busy cores. The two versions ran alternately, three times each.

| fault | command | b302a5a5 | now |
| --- | --- | --- | --- |
| Every node is killed | start all | 2.10, 2.06, 2.79 | 2.74, 2.04, 2.03 |
| The same, and one manager stays away | `managers release` | 5.41, 5.05, 5.21 | 5.00, 5.20, 5.09 |
| One manager is dead, and then both servers are killed and started | `managers release` | no wait, and no command | 1.49, 1.52, 1.52 |

In simulation that last wait ends 0.6 to 1.7 s after the manager returns, is excused or is removed.

The new outage takes two faults: a manager is away, and all current copies of a unit restart. That includes an only copy's server. It lasts until the manager or an operator acts, and `status` names both.

The random steady cuts met this at once: one pattern isolates a manager and restarts both servers of a unit. That test now follows `status`, but only for a manager that the server has no path to.

The wait could be skipped for a manager that has long been absent, if servers stopped telling it their floors. That was not built: it ends the wait only by leaving fewer nodes that know.

**What failed.** The first version waited inside a `sync.Once`. A goroutine that blocks on a mutex keeps virtual time from advancing, so the simulation hung.

**Tests.** `TestTheOnlyManagerThatHeardOfAWriteIsAwayAsItsCopiesArePutBack`, `TestTheWaitForAManagerEnds`, `TestAManagerIsExcusedOnlyUntilItReturns`,
`TestServersThatRestartInTurnWaitForNoManager` and `TestOneReleaseEndsAPowerCutWithAManagerAway`.
