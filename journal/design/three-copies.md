# Three copies

With two copies, every failover leaves masters on one disk, two servers lost together give `EIO`, and a power cut that one
server does not survive waits for an operator. A third copy ends the first two. The last section says what remains.

## The choice

| | A: all current copies acknowledge | B: two of three acknowledge | C: two and a witness |
| --- | --- | --- | --- |
| One fault | A logged drop: 30 to 40 ms, estimated | 19 to 38 ms in a simulated prototype, with no leader | As B, plus the witness's log |
| Two servers lost at once | Serves | Waits | Waits |
| A power cut that kills a server | Meant to serve, but [that was unsafe](three-copies-after-a-power-cut.md), so it waits too | Waits for an operator | Waits |
| Safety argument | Today's | New: elections, turns, old disks | B's, and a new disk format |

B was prototyped first, and looked best. Its model then lost a write when one of two electors had been put back to an old disk. The safe
form needs two copies that did not restart, or all three, and so waits at the double faults that people buy a third disk for. So A is built.

## The record

A unit's copies are one list, the current ones first (`cluster/copies.go`). It is stored as `Primary`, `Secondary` and `Further`, with
`Degraded` and `FurtherCurrent` saying how many are current.

| option | why not, or why |
| --- | --- |
| One slice and a count in the record | Records are signed and replayed, so two copies must encode as they did. That needs an encoder of its own, an allocation for every two-copy record, and a change to 130 files at once. |
| `Third` and `ThirdCurrent` | It invites a second path for three. |
| **`Further`, left out when empty** | A two-copy record is the same bytes. `Degraded` still means "approved to write alone", and `!Degraded` still means that `Secondary` is current, so code that asks only that is right for any number. |

What is wrong for three is code that takes `Secondary` or `Other` for *the* other copy, or `!Degraded` for "nothing is stale".
It should use `Copies`, `OtherCopies`, `HasCopy`, `CurrentCopies`, `StaleCopies` and `AllCurrent`.

## The log's transitions

Each is a compare-and-swap on the unit's epoch, from the asker's latest process, as today. `replica/managers_test.go` runs the servers' requests.

| request | needs | does | floor |
| --- | --- | --- | --- |
| `Degrade`, with a spare | `CanSpareOne`. The asker and `Partner` are current. | `Promote(asker)`, `Drop(Partner)`. A primary may name itself, and the next copy leads. | Unchanged: the other copy that stays may be below the asker. |
| `Degrade`, to one copy | Two are current, and both are named. Today's evidence. Never `Overdue`, and never the asker itself. | The same, which sets `Degraded`: the approval. | The claim's head |
| `Lead` | The asker is current. | `Promote(asker)` | Unchanged |
| `Rejoin` | From the primary. `Partner` is stale. | `Rejoin(Partner)` | The claim's head, which every current copy has |
| `FinishMove` | From the primary. `Partner` is `Target`. | `Replace(Leaving, Target)`. On one copy, today's rule holds: the target takes a stale copy's place. | The same |
| `Renew` | From the primary | As today | Only on one copy |
| A lost or old disk | | `Drop` if another is current, and otherwise `Lost` | |
| A swap | The new primary is current. | `Promote` | |
| More copies | A further rack, which is not a move's target's | A move with no `Leaving`. | |
| Fewer copies | It is stale, or `CanSpareOne`. No move names it. | `RemoveCopy`, and it goes into `Dropped`. | |

- **Evidence.** The cause `Overdue` needs no witnesses, and is granted only with a spare. The leader first makes one fresh round trip to the asker.
  Else a deaf server, whose requests still arrive, would drop a sound copy, and then be dropped itself. `Lead` needs the same round trip.
  A primary names itself with `Overdue` or `Differs`. Every other cause keeps today's evidence.
- **`Lead`** is asked by a secondary that must send the primary its tail, or that is above it: only a primary compares heads.
- **Racks.** All copies are in different racks. A target shares a rack with no copy but `Leaving`.
- **Releases, fences, clones and `Unheard`** must look at every current copy where they now look at the other one.

## The tail

A primary that dies leaves its secondaries at different heads. The rule for two copies, that the higher drops the lower, then took a
three-copy unit to one copy on a single fault. So each copy keeps its last changes in memory, and a primary replays them (`replica/tail.go`).

| question | chosen | turned down |
| --- | --- | --- |
| When does a replayed copy count? | The session is opened again, and finds equal heads. The old argument holds word for word, for one more round trip. | Streaming on after the replay needs new rules for trust, reads and floors. |
| The secondary is the higher | It asks to `Lead`: one more log entry, about 4 ms in the simulation. | Pulling its tail is a second path for data. |
| A replayed change's term | `ApplyTerm`, only in a replay | Eight bytes on every write of every volume |
| Freeing an idle unit's last change | A sweep, once a second, of the units that have a tail | A message after the last write doubles the messages of a unit that writes five times a second. |
| The bound | 256 MiB for each server. Beyond it a unit forgets its tail, and may then need a resync. | A bound for each unit bounds nothing, with thousands of them. |

**A copy that restarts has no tail, and may be the highest.** Three rules were tried:

1. It drops the lower copies, one by one. One restart leaves one copy.
2. A primary resigns if both others are lower, and otherwise drops the odd one. The model found two holes: a swap makes the restarted copy a secondary,
   and a server that crashes twice leaves one copy, since it had a sound one dropped in between.
3. **With a spare, a copy that is above a trusted one and has no tail resigns.** This is also the least code.

No tail survives a power cut. Copies whose heads then differ go through an approval and a short resync.

Serving with no operator after a power cut that kills a server was built too. A restarted secondary asked to `Lead`, since only a primary compares heads, and the absent
copy was dropped before a lower one. The model passed, because it puts back only one disk and never the managers'. Both assumptions proved too weak:
see [after a power cut](three-copies-after-a-power-cut.md).

## The quick drop

With a spare, the cause `Overdue` drops a copy that a client waits for (`replica/spare.go`, `server/spare.go`). Idle units take today's path, so a hiccup costs them nothing.
This is its first form. [The odd one out](the-odd-one-out.md) has what changed since.

- **Silence:** 20 ms. A secondary waits 10 ms after a gateway's hint, since the gateway has waited the other 10. That alone took a lost primary from 44 ms to 34 in the simulation.
- **Lag:** both other copies have had a change on disk for 40 ms. That covers a hung disk and a narrow link, and a primary's own disk, for which it resigns. What delays all three counts against none.
- **No session:** requests have waited as long for one secondary's, and the other has its own. That alone took a secondary that restarts at once from 67 ms to 47.
- **All grow** to three times the longest recent delay of this process, its disk, or a change on its way to all copies.
- **A dropped server stays out** for 1 s, doubling to 30 s. Thirty pauses of 100 ms cost at most four drops.
- **A returning copy is sealed only once it keeps up** (`replica/trailing.go`). Behind a link of 256 KiB/s it had been dropped in 45 ms, and then stalled the unit for 2.8 s on its return. Now the worst is 63 ms.
  The cost is that writers who outrun it for ever keep the unit on two copies.

Wrong drops, counted as the log's decisions in 4 to 6 s of saturating 1 MiB writes, with twelve nodes on two cores:

| patience grows with | decisions |
| --- | --- |
| Lags that ended, for the lag rule only | 25, 31 |
| The time for a change to reach all copies, for the lag rule only | 48, 59, 73 |
| The same, for silence too | 2, 5 |

The second row was a wrong guess, that lag caused them. Logging each request showed that nearly all were silences of 20 to 40 ms, which the link's own evidence did not excuse.
Those that remain come mostly in the first half second of a load. Saturating 4 KiB writes on a busy machine still gave 2 to 17 decisions in 5 s.
With the gateway's scheduler, on four cores of a busy machine, each flood of 12 s brought 0 to 8 wrong drops, and light clients beside it waited 179 ms at most.
They do not feed on each other: a flood of 90 s at 551 MiB/s brought 12 in its first 10 s, and one in the other 80.
A lone cut between two copies may also lose the race with its detour, which was not measured.

**A wrong drop costs more than a resync.** The unit has two copies for a second or more, and a real fault in that time leaves one. In two trials of 46 on real processes, one
isolated server so led to writes on one copy, for about 0.3 s. The log of the second shows a wrong drop 2 s earlier. The first kept no log.

| option | why not, or why |
| --- | --- |
| A shorter first hold-off | It only narrows the window, and a server that stutters still reaches 30 s. |
| Count the sound copy again before the dead one is dropped | A rejoin needs every current copy's word, and so the dead one's. |
| Refuse the approval while a stale copy answers | Only a primary that serves can fill it. |
| **The hold-off delays the seal, not the filling.** The copy trails meanwhile. | It is then always a few writes behind. That alone leaves on one disk the writes between the approval and the seal. |
| **And an only copy holds its acknowledgements until that seal** (`replica/reserve.go`) | It waits 160 ms at most, and not at all for a server that is silent or far behind. |

In `TestAFaultAfterHiccupsPutsNoWriteOnOneCopy`, 1,400 to 1,600 writes went to one copy before, and none now. The stalls went from 31 to 63 ms to 30 to 68, and those of two faults at once changed by 5 ms or less.
The log still approves one copy for a moment. Two mistakes on the way:

- The first plan held writes back from being committed. But the filling waits for the writes in flight on a chunk, so each would have waited for the other. Now only the answers wait.
- "Far behind" was first 32 chunks. With a low `copy-rate-server`, a second fault in a resync then waited in vain: 214 to 238 ms, against 56 to 68 now that it goes by that rate.

## Reads

A read needs both secondaries' word. One is not enough: the other may have gone on alone, which is what design A is for. The model's `CONFIRM_ONE` shows it.

| who asks the secondaries | 4 KiB reads for each core, three copies | two copies, alternately |
| --- | --- | --- |
| The primary, once for many reads | 9,370 and 9,034 | 12,712 and 12,804 |
| **The gateway, once for each** | 10,326, 10,180 and 9,662 | 11,343, 11,370 and 10,764 |

Batching looked cheaper, and was not: it makes packets of its own, while the gateway's questions share those that it sends anyway. So a small read costs 10 to 12% more CPU, and not 40%.
Reads of 1 MiB showed no difference.

## What is checked

- `model/copies.pml` searches three epochs in CI, in about 90 CPU-seconds, and catches 13 planted bugs. Four epochs found no error either, for restarts (16 million states, before
  the third rule above) and for one fault (4 million). With an old disk, or with moves and two changes, four epochs did not finish in 100 s.
- The core's seeds, at two and three copies, also compare the copies' terms. `TestOneFaultLeavesTwoCopies` strikes one server 1,000 times.
- `sim/three` has the stories, and `TestSeedsWithThreeCopies` the random faults on both kinds of volume. Of 212 seeds, one failed,
  on a volume of two copies: the needless stop of [a right disk](../bugs/copies/right-disk-was-refilled.md).
- Eleven bugs were planted in the Go code, and four slipped past. The worst was having no tail at all: the simulated network gave both secondaries each write at the same instant,
  so no story had unequal heads. Each has a test now.

## Figures

The longest stall in ms, in the simulation, over three runs with syncs of about 1 ms:

| fault | of the primary | of a secondary |
| --- | --- | --- |
| Killed | 19 to 24 | 17 to 20 |
| Unpowered, isolated, deaf or paused | 33 to 41 | 29 to 35 |
| Its disk hangs | 47 | 46 to 48 |
| Restarted at once | 43 to 44 | 47 to 48 |

Two servers at once took 34 to 100 ms, and a rack of two 19 to 98.

[Three copies on real processes](three-copies-timed.md) has the other figures, and those of design B and of a chain.

## What an operator would see

This belongs in the manual once three copies are offered.

| | two | three |
| --- | --- | --- |
| A server or rack is lost | Writes go to one copy | Writes go to two |
| Two are lost at once | `EIO` | Writes go to one, if it is current: after a hiccup that takes a resync, and after several up to 30 s |
| A server is paused or slow | It is dropped once witnesses agree | It is dropped [sooner](three-copies-timed.md) |
| A server stays away after a power cut | Its units [wait for a command](../../docs/runbook.md#after-a-power-cut) | **The same** |
| Disk, and the servers' work for a write | | Half as much again |

Clients may go on writing while you change the number. Three are refused without three racks, or room for what the volume holds.
Third copies are made by moves, which give way to rebuilds. They are done when `status` shows no unit on two of three.

## What is not built

[The log's half](three-copies-control.md) has its own list. For the data path, in order:

1. A rack of 20 stalls for over 2 s: see the timed entry. In a small lab, medians are up to 18 ms over their targets. The longest stall is that of the most patient partner, which could be told when another has had the server dropped.
2. A copy that is kept out is not current. If both others are lost meanwhile, the unit waits.
3. A third copy's resync gives way to clients, and never becomes urgent as an outrun move does.
4. `model/copies.pml` lacks managers on old disks, and clones.
5. Nothing was timed on real disks, where each drop also waits for the log's sync.
