# An attach was judged by its former address

**Found by** an independent tester (a model), on real processes.

**How it showed.** A volume's writers were two networks, and a workstation moved from one to the other. Removing the second needed no `--force` and fenced nobody. Through a gateway that was cut off, its later write replaced a listed writer's.

**Cause.** The log was told a writer's address and certificate again only at a change of gateway or a renewal, and only once.

**Fix.** Each heartbeat's answer says how the gateway sees the `attach`. The `attach` remembers what the log was given for each writer, and tells it again until the two agree (`gateway/record.go`).

**Test.** `sim` `TestAnAttachIsJudgedByItsPresentAddress`, which fails without the fix.

**Cost.** Each heartbeat's answer carries the caller, and a change of address takes one log entry for each writer. Not measured.

## Behind a cut

Until the `attach` reached a leader, the log still had the former address, and a change of access fenced by that. We first left this, since every cure stops some writer that did nothing wrong. But the write of a removed network landed, and a wait is better than that.

| option | result |
| --- | --- |
| Fence every `attach` at each change of lists | It cuts off writers that keep their access. |
| Bind every pass to the logged address | It closes the gap, but no laptop could roam without a leader, and a workstation with an address for each gateway would pause at each failover, with no remedy. |
| Check the address only while the gateway hears no leader | Safety would rest on a time-out. |
| **Bind it where the lists name networks** | Chosen. Volumes whose lists have only names pay nothing. |

The leader signs the writer's address into its pass. A gateway gives a write from another address back, until the heartbeat has told the log and brought a new pass.

**What the first version broke.** A writer that was fenced and then moved gets no new pass, so its write never met the fence, and waited out its deadline: 15 s and `EIO` in the test, an hour through the package.
The `attach` now takes that refusal for the fence, once the log has refused the generation.

**Tests.** `TestAnAttachThatMovesWhileCutOffCannotWriteFromARemovedNetwork` and `TestAnAttachThatWasFencedBeforeItMovedIsToldAtOnce`. Each fails without its part.

**Cost.** 16 bytes in each forwarded piece. On such volumes a move pauses writes for about a heartbeat, or until there is a leader. A unit that only a second address can reach is not written. The pause was not measured.

**What remains.** A gateway that has not heard of a volume's first network does not check addresses. `TestTheFirstNetworkInAListJudgesAMovedAttachByItsFormerAddress` shows it. Only the second option would close that.
