# The leader's shadow

## The problem

One lock guarded the managers' state, and another the reports. No entry is applied while anybody reads, and no reader starts while an entry waits. A failover needs those locks a dozen times.
A scratch build timed each hold by its thread's CPU, so that a busy machine would not count. These are the longest at 1dade88c, in ms.

| holder | 400 servers, 396,000 units, a rack lost | 12 servers, 390,000 units, two lost |
| --- | --- | --- |
| `managers backup` | 566 | |
| A step of the planner, up to ten times a second | 211 | 298 |
| Freezing the state for a snapshot of the log | 97 | 157 |
| `status`, and so the metrics | 132 | 149 |
| The incidents' look, each second | 100 | 142 |
| The entry with a rack's verdicts | 41 | 38 |
| An entry of rejoins | 32 | 20 |
| The snapshots' schedules, each second | 8 | |

## Options

| option | outcome |
| --- | --- |
| An index for each walk | Taken for those inside an entry. But there are over forty readers, and each new one would be a stall again. A snapshot cannot be indexed away. |
| Give the lock up during a walk | Not built. A walk keeps lists of units and tables by node, and any entry could outdate those. The faults would be panics, and only at a size that few tests have. |
| Copy a unit when it first changes | [Rejected before](ten-petabytes.md#the-managers): units change in too many places. |
| Make snapshots by replaying the log on the last one | It costs the same second application of each entry as the next row, and helps only snapshots. |
| **Keep the state and the matrix twice, and let long readers have the second** | Taken. The log is deterministic already, so the second needs only the same entries. |
| The same, on the leader alone | A new leader would take two seconds to make it. And any manager may lead, so each needs the memory anyway. |

`manager/shadow.go` is about a hundred lines. A reader first makes the queued changes itself, so it sees its own command, and no other rule had to change.
The planner's few answers that a failover needs, such as an entry's stamp, became the `Clerk`, which reads the first state.

The floors stay with the first state. Pruning them by an older state would drop those that a newer one had just accepted.
