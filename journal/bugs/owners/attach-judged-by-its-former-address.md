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
| Bind it where the lists name networks | Built first, in d8e8a076, and taken out again: see below. |
| **Have the primary refuse a write that was let in by old lists** | Chosen. Reads already worked so. |

### Binding the pass

The leader signed the writer's address into its pass, and a gateway gave a write from another address back until a heartbeat had brought a new one.
A writer that was fenced and then moved got no new pass, and needed a special case. Three faults remained, which a second tester (a model) showed:

- A gateway that had not heard of a volume's first network checked nothing. The command succeeded, and the write landed.
- So did the write of an `attach` that had renewed its certificate behind the cut, after the new one was revoked.
- A workstation with an address for each gateway stalled at each failover, and with no leader got `EIO`.

### Judging again

A gateway judges each piece by the address and certificate that it sees, so the only thing that can be old is its lists. It now stamps an `attach`'s write with their epoch, as it does a read.
The primary checks the stamp each time that it admits the write, and last as it orders it. If it knows better, it sends its lists, and the gateway judges again. The log's record of the address no longer bears on safety.

A write may be on its way when its gateway hears. So while a volume has a writer behind `attach`, a change of access waits for its servers, and not just for every gateway.

The longest 4 KiB write when the gateway is killed, on real processes. The machine was busier for the first column. Each gateway saw another address.

| lists | bound pass, ms | judged again, ms |
| --- | --- | --- |
| A network | 150, 173, 185, 279, 296 | 12, 12, 19, 22, 22, 22, 23, 24 |
| A name | 12, 18, 24, 74, 120 | 12, 12, 13, 13, 22, 22, 22, 23 |

**Tests.** `TestAnAttachThatChangesWhileCutOffIsShutOutAsItIsNow`, `TestAnAttachThatMovesNeedsNoLeader` and `TestAChangeOfAccessWaitsForTheServersOfAnAttach` fail with the bound pass. Its own tests pass unchanged.

**Cost.** The primary looks in a map two or three times for each such write. The header already had the field, and forwarded pieces lose the pass's 16 bytes again.
