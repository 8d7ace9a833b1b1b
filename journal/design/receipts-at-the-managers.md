# The managers keep each unit's highest receipt

## The problem

Each server called the managers for every request, so that a process which was reverted with its memory met its own [signed count](signed-counts.md) there. That cost more than the request.
Gateways can share one round among all their servers, but they can only carry receipts. A receipt is weaker than a count in three ways:

- A secondary calls nobody, so it can forget a write and then take over.
- A gateway can hold a reply for any time, and tell the managers after that takeover.
- A head is only a count. Reverted copies give it to another write, which may have asked the managers before the first was told.

## The rules

| rule | where | without it, in `model/rounds.pml` |
| --- | --- | --- |
| A copy reaches the managers' receipt before it asks to drop another. | `server/limits.go` | `NO_CHECK`: the right copy is dropped, and the unit waits for an operator. |
| A primary that goes on without a copy names a limit, and the managers refuse higher receipts of earlier epochs. | `replica/limit.go` | `NO_SECOND_ROUND`, `NO_LIMIT`: a refill destroys an acknowledged write. |
| A receipt has the salt of its write. | `replica/salts.go` | `NO_SALT`: a racing write passes for the forgotten one. |
| A gateway's receipt replaces only one that it follows. | `manager/receipts.go` | `NO_FOLLOWS`: a held reply is acknowledged after its head was given again. |
| A request follows only what all of its majority have. | the gateway | `ANY_ANSWER_IS_FOLLOWED`: one manager's receipt of the wrong history hides the others'. |
| A receipt that a later term's writes have overtaken is refused. | `manager/receipts.go` | `NO_OVERTAKEN`: a limit that is late lets a deposed primary's write through. |

A primary also holds a receipt against those that it has given, and no longer against its head. The salts make that needless in the model, but a receipt loses its salt in an `attach`.

## Options for the racing write

| option | outcome |
| --- | --- |
| A round at the server before each write is ordered | It is the cost that was to go. |
| Flag only the writes of one gateway, and change gateways through the log | A change of gateway must work with no leader. |
| Compare which gateway was given each head | Two requests that were in the snapshot's memory can change places. |
| Salts alone | The next receipt replaces the evidence, and a held one is taken as covered. |
| A new field for the salt | An old `attach` parses the receipt's 32 bytes. The place of its MAC is free on the servers' side. |
| A new random number for the salt | The write's version is random already, reaches every copy, and is in the store's list of recent writes. So the salt outlasts a crash with no new format. |

The price is that two gateways which tell of one unit at once are refused. They then leave its rounds to the primary.

## What went wrong on the way

- The first limit refused the primary's own writes that were in flight at the drop, since those have the old epoch's heads. Exempting that server did not help its gateways. Taking its head for the limit would let a racing write through. Its receipts now bear the new epoch.
- The first rule refused the same head under a later term, so an idle unit's reads would have been told for ever after a failover.
- The design named a limit only for a copy that is left alone. The model showed two of three copies refilling the third in the same way. They serve at once, and only the refill waits.
- The model found the overtaken receipt as soon as the managers could be late.
- Two failures were the model's own: a reverted server kept the replies that it had held, and a salt matched a write that was not yet agreed.

## What was searched

`go test ./model -run Rounds` takes about a minute of CPU. These wider searches ran once, and were sound.

| variant | states |
| --- | --- |
| `MEMORY,COPIES=3` | 6 million |
| `MEMORY,TOGETHER,MANAGERS=3` | 15 million |
| `MEMORY,LATE` with `SURVIVOR=0`, and `1` | 13 and 52 million |
| `DISKS,LATE,SURVIVOR=1` | 20 million |

`MEMORY,LATE,COPIES=3` with two writers found nothing in 400 s, and did not finish. No search has two drops.

## What remains

All of these need snapshots of the memory of every current copy, or of two of three.

- A copy knows the salts of 256 changes, and after a crash those of its last one or two, or all that were in flight. A primary also keeps [those that the managers were late for](salts-of-unheard-writes.md).
- A server's receipt replaces the managers' before the server weighs that. It could die between the two.
- Two copies compare heads, and not salts, as their session opens.
