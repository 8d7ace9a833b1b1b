# Operators' calls: race the managers, and let the log ignore repeats

## The problem

An operator needs `status` most when managers are paused, cut off or changing leader. A paused process still
accepts TCP connections and then says nothing, so a client that tries the managers in turn spends a whole
time-out on each. And any retry can deliver a command twice. The bad case is a `volume delete` whose answer is
lost, and whose retry arrives after someone has made a new volume of that name.

## Options

Only the chosen ones were built. The others were turned down by argument, not by measurement.

- **Redirect the client to the leader.** It fails when the operator's path to the leader is the thing that is
  cut. Forwarding over the link layer gets detours for nothing, so any manager forwards.
- **Try managers in turn, with a time-out.** The time-out must outlast the slowest honest call, and creating a
  volume waits up to 3 s for a silent gateway. So a paused manager would cost more than 3 s a call.
- **Race them, 300 ms apart, and give up on none.** Chosen. It makes duplicates the normal case, so they must be
  harmless. A table of recent calls in the leader's memory would be lost with the leader, which is exactly when
  clients retry. So the call's ID goes into the log entry, and the state remembers the outcome.

The first design had an ID only on volume creation. That makes a retried create succeed, but not the case above;
`TestLateRetryChangesNothing` now plays it, with a leader change in the middle.

Questions need a leader that knows it still leads, or a script that creates a volume and lists volumes could miss
it. The first barrier was an empty log entry. With the web page asking three questions twice a second, the log
would have grown with the number of people watching, so it became Raft's ReadIndex. With no leader, a manager
answers from its own log after 3 s and says so. The dry runs of commands that lose data are never answered stale,
and the command carries what the operator was shown, so the log refuses it if that has changed.

## Figures

Real processes on one shared 32-core machine, whole command, one to three runs each.

| case | time |
| --- | --- |
| `volume create`, the leader paused just before | 0.53 s |
| `status`, one manager paused (it waits 200 ms to call it silent) | 0.22 s |
| `status`, every manager cut off (stale answer) | 3.0 s |
| 400 × 120 with 100,000 units: `status`, `matrix`, `node list` | 0.04 to 0.08 s |
| the same: `placement --json` (8.4 MB) | 0.53 to 0.74 s |
| the same: `managers backup` | 0.82 s |

The fleet's figures are from a bad moment: creating the 100,000 units had starved the machine (load average 580),
the managers lost their leader, and the create itself ran out of its 15 s although it had committed. The command's
message, that it may or may not have taken effect, was right.

## What reading and using it found

- `status` offered `accept-loss` on the server that a wait was filed under. For a lost unit that is the server with
  the *empty* disk, the worst copy to accept. Reading the policy's sentences beside the command showed it. A wait
  now carries the best copy to offer, or none.
- `accept-loss` released every volume that waited on the server, when only one was wanted. It has `--volume`.
- `accept-loss` checked only the units' epochs, and a server's return changes none. In simulation seed 202993 the harness's
  operator discarded an only copy 1 s after its server had rejoined, while `status` still called it out of reach. That was
  first put down to the harness alone. The leader now checks that each unit still waits, and offers no stale copy while it hears the current one.
- After adding a manager and removing another, no server could join if the new manager led: their settings files
  did not list it, and a redirect carried only its name.
- In the starved fleet, `status` printed three lines for each settling fault, and said "40 more" copies when its
  list had been cut at 50. Both now stay short and count the whole.
