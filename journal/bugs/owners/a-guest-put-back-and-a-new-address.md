# A guest that is put back, and a client with no tag at a new address

**Found by** an independent tester (a model), by reading. Both write from an old cache, as they did at b302a5a5. The manual called them limits on an argument alone, so each now had an attempt, in the simulation.

| | a guest is put back | a new address |
| --- | --- | --- |
| Must be refused | It is saved, runs and writes, is saved again, and is resumed from the first state. | A program with no tag writes and says goodbye. Another writes. The first returns from a new address. |
| Sends the same, and must be served | It is resumed from the second state. | A tool runs on a machine that never had the volume. |
| Test | `TestAGuestThatIsPutBackToAnEarlierStateOverwritesNothing` | `TestAnOutdatedClientWithNoTagIsKnownAtANewAddress` |
| Attempt | A guest that has said goodbye is outdated. | An outdated address shuts out all others, even after its goodbye. |
| Did the bug still show? | No | No |
| What broke | Every resume (`TestAGuestIsResumedFromItsLatestState`, and eight more) | Tools on different machines could not take turns (`TestUntaggedToolsThatDisconnectInOrderTakeTurns`, and one more) |

**Why no narrower rule exists.** The cluster knows of a plain client only its address, its certificate, the export's name and its requests. NBD has no field in which a client gives back something that a server told it, so no count can be left with it.
In each column the two histories agree in all four: the old cache's write is one that a right client could also choose to send. So any rule answers both alike, and each attempt is the one that refuses.

Neither was kept. No fix, so no cost. A tag cures the second, and a disk that is saved with the guest's memory the first.
