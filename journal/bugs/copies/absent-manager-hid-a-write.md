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

**How wide it is.** On real processes under load, with a manager dead:

| restart | waits for the manager |
| --- | --- |
| One server, stopped or killed | No |
| A rack at a time through `maintenance`, with 2,056 units and no pause, six times | No |
| The second server at once, before the first has caught up | Yes, since it has only copies. `status` names the manager and the command, and requests went on with no error after it. |
| Both servers, after a release, and again after each manager has restarted and been released | No |

An orderly stop could end the third wait, if the log recorded that the process had given it every floor. That needs a new entry at each stop, and was not built.

Those runs showed a stall that has nothing to do with managers, and that b302a5a5 has too. If a server with 2,056 units is back within about 0.2 s, a writer on it waits about 3 s in a third of the restarts,
until its partner drops it for making no progress. The machine was overloaded. It does not show with 16 units, or in simulation (65 ms at most). It was [a hand-over](handover-from-a-restarted-server.md).

**What failed.** The first version waited inside a `sync.Once`. A goroutine that blocks on a mutex keeps virtual time from advancing, so the simulation hung.

**Tests.** `TestTheOnlyManagerThatHeardOfAWriteIsAwayAsItsCopiesArePutBack`, `TestTheWaitForAManagerEnds`, `TestAManagerIsExcusedOnlyUntilItReturns`,
`TestServersThatRestartInTurnWaitForNoManager` and `TestOneReleaseEndsAPowerCutWithAManagerAway`.
