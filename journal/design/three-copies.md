# Three copies

With two copies, every failover leaves masters on one disk, two servers lost together give `EIO`, and a power cut that one
server does not survive waits for an operator. **No volume can have three copies yet.** The last section says what is built.

## The choice

| | A: all current copies acknowledge | B: two of three acknowledge | C: two and a witness |
| --- | --- | --- | --- |
| One fault | A logged drop: 30 to 40 ms, estimated | 19 to 38 ms in a simulated prototype, with no leader | As B, plus the witness's log |
| Two servers lost at once | Serves | Waits | Waits |
| A power cut that kills a server | Meant to serve, but [that was unsafe](three-copies-after-a-power-cut.md), so it waits too | Waits for an operator | Waits |
| Safety argument | Today's | New: elections, turns, old disks | B's, and a new disk format |

B was prototyped first, and looked best. Its model then lost a write when one of two electors had been put back to an old disk. The safe
form needs two copies that did not restart, or all three, and so waits at exactly the faults that people buy a third disk for. So A is built.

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
