# Whose word counts

Three faults had one shape: a node acted on a claim that it could have doubted.

## A record from another server

A server took any unit record from whoever that record named as primary, and a gateway took any from a `Stale` reply. So
one server's credential could make every copy of any unit its learner and overwrite it, have a copy deleted, or make a gateway deaf to the log.
This was found by reading the code. `sim/forged_test.go` now plays each case.

| option | outcome |
| --- | --- |
| Take records only from managers | Simplest. But a swap that reaches only one copy before the managers vanish leaves both refusing, which breaks P4, and in a large fleet a node may watch only about once a second. |
| Take a partner's record if it changes only roles | A made-up epoch then outranks the log's, and a finished move cannot be passed on. Each cure was another exception. |
| A MAC for each recipient | Cheap, but needs a key for each node and one more for the gateways. |
| Sign each record | One signature for each of 800,000 copies at a cold start. |
| **Sign records 16 at a time** | Chosen. Whoever passes a record on sends its whole batch. Every path that worked still does, and the signature is checked only when the record is news. |

Only the last was built; the others were rejected on paper. On one core of the development machine a batch takes
37 µs to sign and 69 µs to check, and is 2.6 KB long. By that figure a cold start of 800,000 copies costs the leader about 2 CPU seconds.

The key is part of the log's state, so every manager signs alike, and a backup contains it.

A server's credential can still harm the units of which the log makes it a current copy, since it can ask to be the only one.
Its list of holdings is also believed in a restore, which an operator must finish.

## A partner that is unheard since a gap in the epochs

Managers that were all put back cannot tell that from a power cut. They used to let a stale copy go on alone while the only
server that knew better was out of reach. Now a gap marks every server unheard, and no partner goes on without one until
it has applied the gap, which a manager allows only after checking its epochs.

The price is the same case after a real power cut: if most managers and one copy fail together, the other copy waits for the
first or for an operator. No evidence separates the two cases.

The first plan also forbade resyncs and the ends of moves in the log. That would have left units on one copy for as long as a
server stayed dead. It is enough that the unheard server itself takes no record from after the gap. Working that out showed two ways in which a lost epoch
could be hidden: it had come from the leader's answer and not from a delta, or a watch from before the managers' restart was sent again with an older epoch.
So a watch shows the newest epoch from any source, and only such a watch carries a server across a gap.

A unit that already had one copy at the point to which the log went back is served as before. Holding those too would need an
operator after every power cut that finds a server down.

## A second process in one name

An only copy asks nobody, so its first process went on answering a gateway that was cut off with it while a clone served the rest.

| option | outcome |
| --- | --- |
| A lease | Rests on clocks, and stops the unit whenever the managers are away. |
| Always wait for every gateway | One dead gateway would make each reboot need an operator. |
| Compare the kernel's boot ID | Cannot tell a reboot from a clone. |
| **Wait for every gateway unless the first process is known to have ended** | Chosen. It has ended if it recorded its stop, or if the new one has the same address, machine and folder. |

Two guesses were wrong. A gateway that has heard of the new process may still reach the old one, through a relay that has not
heard or at a shared address, so each request now names the process that it is meant for. And a clone that had asked the gateways
for receipts before the wait began served old data after it (`TestTwinServesNothingWhileTheOriginalMay`), so the wait starts the asking afresh.

A clone with the same address, machine ID, firmware UUID and folder looks like a reboot, and is served as one.
