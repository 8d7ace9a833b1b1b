# A client that has seen every write asks no manager

## The problem

With [the rounds at the gateways](gateways-make-the-rounds.md), every request still waited for most managers before it was sent. That ask only fetches a receipt that covers every write which anybody has seen.
Most of the load is owners and readers of finished masters, who can have such a receipt without asking.

## The rule

The managers send gateways each volume's *tenure*: its owner's generation or none, and the fence behind its earlier writers. Once one request to a unit has made both rounds in a tenure, behind that fence, the gateway's receipt covers all earlier tenures.
The owner's own receipts cover the rest. `gateway/informed.go` has the argument.

| question | what was chosen, and why |
| --- | --- |
| Who keeps the state | The gateway keeps what earlier tenures wrote, which never changes, so it is as true in a reverted gateway. The client's side only names its generation in a read, and shows its receipt as before. The first design kept marks for each connection and unit, and carried tenures to `attach`. This way an `attach` of an earlier release, or one that may only read, gains too while there is no owner. |
| A change of gateway | The new gateway asks once for each unit. It also asks if the `attach` has a receipt beyond the one that it has told. That receipt has no salt, so it could not expose reverted copies that a racing write has carried to the same head. |
| A read beside the client's own write | A viewer can see a write before its writer has the answer. So a read of blocks with an open write makes both rounds, and so does every read of a unit after a failed write, until a later write shuts that out. If a write overtakes a read, the gateway tells, or `attach` repeats the read. |
| A later writer | The copy says whether the reader's generation wrote last. If not, the read tells. So old disks never depend on what a gateway has heard of tenures. |
| The fence, for a reader | The first design had the gateway add the fence to a reader's first read. That makes a read write on every copy, and it could not be hedged. Instead the primary says whether it already refuses those writers, and has no write in flight. |
| Snapshots and clones' parents | One read of a snapshot covers it and the earlier ones, for every client, on shared volumes too. |
| Restores, gaps, rollbacks and accepted losses | Each sends a new tenure, and a unit's new record ends what was known of it. A reply from another term is told, and the next request asks. |
| A first write | The leader gives the gateways 20 ms to hear of the tenure, while it waits for a server to save the owner. The design had 100 ms, which one silent gateway would have added to every first write. |

## What it gains

These are thousands of 4 KiB requests a second for each core, in three alternate runs of `causeway bench io --scratch /dev/shm --size 48MiB --duration 2s`.
The lab and its clients had 3 AMD EPYC cores of a busy machine. The host stole 0.1 to 0.3 s of all 32 in each run of 15 s.

| | ca46262b | rounds at gateways | no asks | and no tells for an owner's reads |
| --- | --- | --- | --- | --- |
| Reads | 8.4, 9.6, 9.3 | 12.8, 14.8, 14.1 | 16.4, 16.4, 13.8 | 18.0, 18.4, 18.6 |
| 70% reads, uneven | 5.9, 5.8, 7.1 | 8.0, 7.6, 8.7 | 7.0, 9.8, 7.8 | 8.6, 9.4, 8.3 |
| Writes | 3.9, 5.8, 5.4 | 6.3, 5.6, 6.9 | 6.9, 6.8, 7.6 | 7.0, 7.4, 7.4 |

The last two columns run the same code for pure reads and pure writes, so their difference there is noise.

Two more sets had c42e6f0d, which has no guard. The machine's load was 100 to 280. In the second set the host stole 36 and 27 s in the first runs of ca46262b and c42e6f0d, and under 2 s in the others.

| | ca46262b | rounds at gateways | informed | c42e6f0d |
| --- | --- | --- | --- | --- |
| Reads, at `c8687de4` | 7.4, 7.0, 9.4 | | 6.4, 24.4, 19.7 | 17.7, 15.6, 21.5 |
| 70% reads | 5.1, 4.9, 7.3 | | 3.4, 13.6, 7.4 | 10.8, 19.6, 15.3 |
| Writes | 3.1, 3.5, 7.0 | | 3.4, 11.0, 6.3 | 7.4, 13.1, 10.1 |
| Reads, at `66311e64` | 6.5, 7.8, 9.4 | 9.7, 9.0, 10.2 | 14.2, 16.7, 13.1 | 10.1, 15.6, 13.6 |
| 70% reads | 3.1, 6.2, 5.1 | 6.5, 6.1, 5.8 | 8.6, 7.1, 6.7 | 8.2, 11.2, 10.6 |
| Writes | 2.9, 4.7, 3.5 | 5.6, 4.8, 4.8 | 6.9, 6.6, 6.5 | 9.2, 9.3, 8.4 |

By medians, being informed alone gains reads 30 to 46%, and writes 17 to 36%. Reads are level with c42e6f0d, and **1.8 to 2.7 times ca46262b, which misses the target of 3.5**.
That target came from a quiet machine with more cores, and in this lab c42e6f0d reaches only 1.7 to 2.4 times. The one run at 6.4 was slow in all three loads, and its cause was not found.
Writes and the mix stay well under c42e6f0d, since a write still tells. Hedged reads and only copies still call the managers, for other reasons.

## What it gives up

A gateway that misses a new owner goes on sparing its readers the ask. If every copy that answers is then reverted with its memory to before the owner's first write, such a reader gets old data (`TestAPairIsPutBackBehindAGatewayThatHasJustMissedANewOwner`).
Three things narrow that. The first write waits for the gateways. A gateway that has not heard the leader for 2.25 s informs nobody. And a copy that remembers any of the new owner's writes gives a receipt that must be told, which the managers refuse.

| way to close it | why not |
| --- | --- |
| The first write waits until every gateway has heard | One dead gateway would stop all first writes until an operator gave it up. A reverted gateway or `attach` would still be open. |
| The first write waits out the 2.25 s | The same stall for every first write after a gateway dies, and safety would rest on a clock that a paused machine need not advance. |
| A round for each read | This is what was removed. |

Each change of owner now sends every gateway a delta. Among 520 nodes a gateway takes about 35 deltas a second from the leader, so ownership that changes faster than that can delay other news by up to 30 ms. That was calculated, not measured.

The gateway's coverage, the change of gateway, readers and snapshots are argued and tested by stories. No model has them.

## Wrong guesses

- The primary first called a unit settled if the read's receipt was its head. A receipt names only the last client's write, so after a snapshot or a fence no reader was ever informed again. The story of a restore showed it.
- A tenure was to change only in entries that already took an epoch. A client behind `attach` that reconnects keeps its token and takes none, so it was never informed again. From level 8 that claim takes an epoch.
- A read that skips its tell has a receipt ahead of the managers'. Passed on to `attach`, that made its next read ask. It is given the receipt that was shown instead.
- A busy gateway lets a request wait up to 2 ms for others of its kind to share its round. It counted informed reads, which never come. It no longer does.
- Two stories passed with their rules taken out. One isolated the gateway, whose healed links were then so slow that a failover consulted the managers. The other let the new owner's first write survive, so the reader told of it and was refused. They now pause the gateway, and lose every write.

## Readers ask again

The trade under "What it gives up" was withdrawn for readers: speed may not cost a right answer. A reader of a volume with no owner is no longer informed, and the primary's note for such readers is gone.
The table of ways to close it still holds, so this is its third row, for readers alone. We looked for a cheaper way, in which a gateway registers its readers and the first write waits only for those gateways. One dead gateway with one reader would again stop that write.

**The cost** was not measured again. Such readers lose what being informed gained them above, which was 30 to 46% more small reads for each core.

**What remained** was the owner itself, whose reads must need no round. If its gateway misses a release and the copies forget the next owner, it reads what it wrote last (`TestAPairIsPutBackBehindAnOwnerThatHasMissedItsRelease`).
Every message that it then sees is one that it would see had there been no release, so no rule without a round can tell. That is a limit of this design and not of every design, so it moved from the guarantees to the known issues.

## A release waits out a lease

That argument shows that no *message* can tell the former owner. Time can, so we built the second row of the table after all, and removed the two reasons against it as far as they can be.

| option | what became of it |
| --- | --- |
| Fence the former owner's reads at the copies | They are fenced already. The reverted copies forget the fence. |
| Wait until its gateway has heard | A release is for owners that cannot be reached, so it would never end. |
| Every first write waits out 2.25 s | Each change of gateway would take that long, in place of about 0.1 s. |
| **Only the first claim after a release waits, and only for gateways that lack it and may have a lease** | Chosen. |

An owner is informed only while its gateway has a lease of 2.25 s (`member/lease.go`). The leader answers an early claim with "ask again", and renews no lease of a gateway that lacks it (`manager/leases.go`).

**Wrong guesses.** The old rule, "has heard the leader within 2.25 s", looked like a lease. It counted from when an answer was read, so one that had waited in a paused gateway's socket renewed it. It now counts from the report's sending.
A deposed leader could also renew it, so most managers must name that leader. And the first sketch waited inside the call, which would have held up the same gateway's claims to other volumes.

**Cost.** With every gateway in reach there is none. A gateway that has just fallen silent delays the first write after a release by up to 2.4 s (`TestAFirstWriteAfterAReleaseWaitsOnlyForALease`).
A new leader does not know which releases were heard. So in its first 2.4 s, while any gateway is away, claims to volumes that were ever released wait for the rest of that time. An owner's reads make rounds while its gateway reaches the leader but not most managers.

**What remains** is a gateway whose monotonic clock and time of day both stand still, together with copies that are all reverted.

The first check of `TestNoClientStaysInformedAcrossARollbackOrARestore` had become empty when readers began to ask always. It now uses a snapshot's reader, which is informed before the event and must ask after it.
