# Tests that had been loosened

An independent tester (a model) listed fault tests that became weaker between b302a5a5 and c42e6f0d.
A developer (a model) who wrote none of those changes compared each with its strictest form. Several of the tests are younger than b302a5a5: for those, that is the form before the change.

## Verdicts

| test, and the change | its strict form today | verdict |
| --- | --- | --- |
| `TestAConnectionThatWaitsForADeadUnitHoldsUpNoOther`, 0b6f43d5 and f1dd93d1: first writes are hung up on | It demands a lost write: see below. | **The present behaviour is the safe one.** All 15 writes, not one, must now succeed within 200 ms when repeated, and are read back. |
| `TestHundredsOfConnectionsOfOneIdentityAreAnsweredAtOnce`, 0b6f43d5: the last connection need not be served | The same, since the others write too. | **Safe, but one bug hid there.** The last may now get no error, its repeat must land within the same 2 s, and each acknowledged write is read back. Beside eight connections that *never* write it is hung up on too, and needlessly: `TestTheOnlyWriterAmongManyConnectionsOfOneIdentityIsServed`. |
| `TestFloods`, e0e3bf30: a floor of 33%, not 50 | The row `copies` gets 47%, and 38 to 54 over 20 seeds. | **An open bug.** The excuse was that the flood has too few requests. But with the other clients stopped it gets 88 to 95% by the same measure. Under 33% still fails. The row `backups` had the same excuse, gets 55 to 68%, and is back at 50. |
| `TestAStreamThatStartsFarBehindCatchesUp`, 185654a9: deleted | It was already expected to fail. | **As strict.** `TestAStreamWithAVeryLongBufferCatchesUp` has its 8 s and its check. The case of 1 s, which that commit excused, is a plain test again. |
| `TestPortsThatNarrowSuddenlyCauseNoDecisionAndLittleWaste`, 3031e0e7: no bound on bytes beside a narrow gateway | The servers are sent 289 to 338% of what they need, and 200 are allowed. | **A bug, [since fixed](../bugs/overload/needless-tests-beside-a-narrow-gateway.md).** The servers sent each other 78 to 99 MiB besides the data. The bound is back. |
| `TestAMoveKeepsItsTargetsDiskQueueShort`, 9c621fe7: five chunks, not four | It passed 558 runs of 558, with 17 to 37 ms of its 40. | **Restored.** |
| `TestAGoodbyeFailsNoWriteThatWaitsBehindOtherVolumes`, cb730818: echoes in place of volumes | The write succeeds, but passes the others in 0.9 s, which shows nothing. | **Restored,** with a write of 16 MiB that waits 38 s among the same six volumes. The test with echoes stays. |
| `TestAGoodbyeFailsNoWriteThatASlowDiskPutsOff`, cb730818: smaller pieces | With the old pieces it succeeds after 7 s, within the deadline. | **As strict.** Its neighbour is a real volume, and the write waits 42 to 47 s. |
| `TestACreationThatAGatewayIsSlowToHearOfIsPending`, 0b48a0c8: a made-up gateway | With a real one at 16 KiB/s, the command succeeded in 8 runs of 188. | **An open bug.** The command stops waiting for a gateway whose reports pause, though it may be `up` and healthy. Its clients cannot open the volume yet, but were never told that there is none. The real case is back, as `TestACreationThatANarrowGatewayIsSlowToHearOfIsPending`. |
| `runSeeds`, ca63f49e: hedges are checked from 16 seeds, not 8 | It passes with `-seeds 8`. | **Restored.** CI plays 24, 6 or one, so it never made a difference there. |
| Random runs, 38ee1358: late approvals are overruled | b302a5a5 overruled the same ones. | **As strict,** by reading. More checks now follow an acceptance. The bug has its own test, `TestAnApprovalThatEntersTheLogAsItHangsCommitsLate`. |

## Why a first write must be hung up on

In the first two tests, a connection sends its first write after an earlier connection of its identity has written. A client that gave that write up, and wrote the block again on the earlier connection, sends the same.
In a scratch build that served it, `TestAWriteGivenUpOnALaterConnectionNeverLandsOnAnEarlierOnes` failed: the old write was carried out after the acknowledged one.
The two tests write different blocks, so a gateway that remembered every connection's blocks could serve them. It remembers only a count.

## Tests for known issues that had none

Virtual time has no full cores, so the first three count the work behind a stall, and do not show the stall. Ranges are over 20 runs or more.

| test | what it shows |
| --- | --- |
| `TestALostRackFailsOverFewPairs` | Three lost servers of 36 make 88 to 99 pairs fail over. Ten partners each would make 30. |
| `TestAServersReturnCostsLittleForUnitsThatWereNeverUsed` | A return sends about 6 KiB for each such unit. Our first check, that ten times the units cost twice as much, missed that: any return costs 12 MiB. |
| `TestAFleetSendsNoMoreWhenEveryPortDropsPackets` | With a fifth of all packets lost, 18 idle nodes send 2.2 to 6.5 times as much. |
| `TestBriefDelaysCostNoCopy` | Five pauses of 70 ms cost five copies of three, and none of two. |
| `TestATLSConnectionThatIsPutBackUsesNoKeyStreamTwice` | A connection and a copy of its memory encrypt two texts with one key stream. |
| `TestAnAttachThatForgesItsUseStopsNobodyForLong` | 120 made-up reports run a limit into an hour of debt, and a colleague's read waits until the limit is changed. |
