# The page and the incidents knew no deputy and no archive

**Found by** a tester (a model), in Chromium, on labs of 9 and 16 servers.

**Cause.** Health was counted by units' copies alone. So the page missed the same two roles that the guards had missed before the [table of duties](../../design/one-table-of-duties.md).

| how it showed | fix | test |
| --- | --- | --- |
| A clone of an unreadable archive was "healthy", and gave `EIO`. | The count of unserved units asks the table which sets lack too many shards. Every view and command takes that count. | `TestAnUnreadableArchiveIsAnOutageOfItAndOfItsClones`, `TestACloneSaysWhatIsWrongWithWhatItInherits` |
| That outage was a "harmless" incident, and no verdict named the archive. | An outage lists archives, and a verdict their exports and clones. | The same |
| A new leader said for 2 s that every volume could be served. | It says that it cannot tell yet. | The same |
| No view named a deputy, or showed that there was none. | The lists of units on one copy, and of a volume's servers, do. | `TestThePageNamesDeputiesAndSaysWhenThereIsNone` |
| A server that failed again, together with another, went to its old incident and was "harmless". | Nodes that fail together share an incident, whichever is seen first. Links are left out, since one that flaps would gather all other faults. | The transcript `grouping` |
| An outage named only the last of its servers to fail. | It names every server that is down and has a duty for its units. | `TestAnOutageNamesTheServerThatHadFailedEarlier` |
| A clone's history lacked the faults of its parent's servers, and a search for a rack found nothing. | An incident takes its verdicts' volumes, and a search knows each node's rack. | `TestAClonesHistoryHasTheFaultsOfItsParentsServers` |
| With two managers dead, a tab took 3 to 6 s, and one volume 15 s. | Each question had waited 3 s for a leader, one after another. A client that has just found none waits 0.9 s, and a volume's three questions go together. | `TestAClientThatHasFoundNoLeaderSettlesSooner` |
| A list of 9,000 volumes showed an outage 19 s late. | A change in the status's counts outdates the list. | `TestALongListShowsAnOutageThatTheStatusHasShown` |
| Capacity lacked the bytes in snapshots and the trash. | The page asks for them every five minutes while that view is open, and no visitor waits for that. | `TestCapacityHasTheBytesInSnapshotsAndTheTrash` |

A volume's row now also shows an overdue backup, and an incident's causes are in the order of time.

**Cost.** The count walks the archives' sets, but only while servers with shards are out in two racks or more. It was not timed.

**Left as it is.** A unit whose only copy is down counts both as unavailable and as on one copy, since those sets are said to overlap. A client with only some dead units is "slowed" between its errors.
