# Incidents left out moves, and did not say what they had missed

An independent tester (a model) compared incidents with the faults that it had made. A review of the journal, by another, added the dead gateway and the upgrade.

| shown | cause | fix |
| --- | --- | --- |
| A server was emptied, and its incident had no moves. | A decision joins an incident by its nodes. One that starts a move names none, and one that ends it names the copies that stay. | The leader remembers which server each move leaves. A new leader reads that from the decisions. |
| An outage with no leader was dated to the election, with 2 units for 45. | A leader records only what it sees. | After over 10 s with no leader, a restart of all managers or a stall of the log, each open incident says so. An outage found then gets no length, and its start is marked as only when it was seen. |
| It was merged with an earlier restart of the managers. | Any two times with no leader within a minute were one fault. | A restart and a lost leader are two. The latter names the manager. |
| A stall of the log left no incident. | Its leader keeps its office. | It is one. |
| A cut-off gateway gave errors and died, and its incident had none. | They were only in its memory. | The incident names that gateway, until the same process has told all. |
| A flood was its own worst victim. | Victims were ranked by their waits, and a gateway does not always see that a client waits behind itself. | Where no fault explains the waits, the busiest client comes last, and the summary names it only as the busiest. |
| A rolling upgrade showed as lost racks. | Maintenance was ignored. | "During maintenance, rack r1 went out of reach", unless another node went too. |

## Tests

`sim/operators/incident_gaps_test.go`, `incident/gaps_test.go`, and on real processes `e2e/page_truth_test.go`.
One try on a lab did not give the tester's second incident. Its only one was "g3 became slow", which listed the flood first, with waits of 11 s against 268 ms.
Beside a fault the busiest client may be a true victim, and in that run an earlier writer had been busier than the flood.

So a later fix goes by the queue. Behind a slow node, a flood is the busiest hurt client with no error whose rate times its wait is 16 MiB or more. It comes last, and the summary still gives its wait, in case it was a victim.
On a lab with reads of 8 or 32 MiB, the flood came first before that fix and last after it, in one run of each. With reads of 1 MiB the gateway itself saw the backlog.
The tests are `TestAFloodIsNotTheWorstVictimOfASlowGateway`, `TestABusyClientThatAFaultHurtsMostComesFirst`, and in a browser `TestAFloodIsListedAfterItsVictim`.

## Cost

Five optional fields in the file of incidents, which stays at version 1. c42e6f0d ignores them. No kind of cause is new, since it would have no sentence for one.
Among equally busy clients, the busiest is listed last though it may be a victim too.

## What cannot be done

The errors of a gateway that dies while cut off are lost: it stores nothing, and reaches nobody. The incident says that they are missing, and `TestAnIncidentHasTheErrorsOfAGatewayThatDied` stays a known failure.

A second look found that such errors were recorded nowhere, since only `attach` logged failed requests. A gateway now logs their count and the worst-hit client, at most every 10 s (`TestEveryErrorIsLoggedOnceInFewLines`). On a lab, a cut-off gateway that was killed 1.5 s after an `EIO` had logged it.
That does not put them in the incident. To the managers, a gateway that failed a write looks exactly like one whose client sent none, and a plain NBD client cannot tell them. Only a file of the gateway's own could, if its machine returns. That was not built: gateways have no folder, and c42e6f0d refuses one in their settings.
