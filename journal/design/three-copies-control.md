# Three copies in the managers

[Three copies](three-copies.md) has the design, the record and the servers' requests, and [placing on the leader](placing-on-the-leader.md) the allocator.
This is the rest of what the managers do. Each rule is written once, over a unit's lists of copies. With two copies, the released logs and the
policy's transcripts are unchanged.

## Changing the number

`SetCopies` changes only the volume's record. The planner then brings each unit to that number.

| a unit gains a copy by | why not, or why |
| --- | --- |
| Listing a stale copy, which the primary refills | It was the plan. But a resync has no caps, no pause and no check for room, and raising 100 TB would have needed them all again. |
| **A move that replaces no copy** | It has all of those, and the servers never read `Leaving`, so they needed no change. |

A unit loses a copy only while two others are current, no server of it is unheard, and it is not contested. The planner also wants those two to be reporting.
The server deletes on the same terms as after a move. An accepted loss leaves a unit with two copies, and so does a restore that finds no more.
The same rule then adds the third, so neither needed a path of its own.

At first each plan looked at every unit with the wrong number, as it does at a failed server's. But a volume may be a hundred times that, and a plan holds up failovers.
Now a plan looks at 1,024, stops after 32 searches in vain, and the next goes on from there. `BenchmarkRecount` has 100,000 units on 400 servers:

| one plan | every unit | a part at a time |
| --- | --- | --- |
| The caps are reached | 14 ms | 1.1 ms |
| No server has room | 12 s | 3.5 ms |

The cost is that status's count of the units that cannot get a copy grows through the first pass, which takes up to half an hour at that size.

`volume set` refuses a third copy that cannot fit (`policy/room.go`). The cluster's total room would miss the usual case, a small third rack. So each rack counts
only for the units that have no copy there. That is an upper bound, so nothing that would fit is refused, and with three racks it is nearly exact.

## The brakes

In a cluster of under 20 servers, two dead ones are "too many", and nothing was rebuilt until an operator came. That left some units of three on one disk.

| option | why not, or why |
| --- | --- |
| Let every unit on one copy past the brakes | With two copies that is all of a rack's data, which is what the brakes are for. |
| Count only servers beyond the second | It changes the released rule for two copies, and still holds these units when two racks go. |
| **Let a unit past that has lost two copies, until it has a second** | Such units are about the square of the failed share. In `testdata/three-brakes`, 3 of the dead servers' 22 copies move. |

## Who goes first

Moves start first for the units that have no two current copies besides the one that leaves. That alone was not enough: moves that only make a third copy may
hold the caps for hours. So they take their places last in each plan, and pause if none is left (`testdata/three-first`).

A unit has one move at a time. The old rule let a rebuild displace any other move. With two dead servers, the two rebuilds would displace each other,
so a move that already gains a current copy is now left alone. After an automatic rebuild, a unit's second waits for the cooldown (P5), on two copies.

## Safety rules that had to change

| rule | with three copies |
| --- | --- |
| A restore without some server | Two current copies used to show that no other wrote alone. But a third may have dropped both unheard. So catalogs name a unit's three servers, and it waits for an operator if one is gone. |
| Clones | A unit is contested if any two of its current copies may have earlier processes. "All three" is not enough: the two may go by a record in which they were a pair. |
| Maintenance | "Not every copy" would allow both current ones, beside a stale third. It is now "no two". |
| Fences, floors, racks at a join | They cover every copy. |
| A loss | The last stale copy to have been current is offered, of those at hand. The other may be accepted too, since the first may be half refilled. |
| News of a drop | It can wait, as the asker has the answer. If a copy drops itself the primary has none, so that is urgent. |

`units.degraded` counts the units with fewer current copies than their volume asks for, so that a script which waits for zero stays safe. `two_of_three` is the part of it that has two.
The metric `units_degraded` still means one copy, since the released alert says so.

After a power cut, three copies wait for a server that stays away, as two do. [That entry](three-copies-after-a-power-cut.md) says why.

## What was checked

- The property test of the log mixes both kinds of volume in 80 of its 120 seeds.
- `TestNoLastCopyOfThreeIsDeleted` passed 200 seeds of disk swaps, restores, loss commands and changes of the number.
- `TestNoWrongAnswerWhileTheNumberOfCopiesChanges` reads every block after each cut, drain, restore, old disk or change of the number. It passed 76 seeds. Stories cover clones, `use-aside` between three ages, and four restores in one raise.
- Taking out the restore's rule, the third copy's fence, the order of moves, or the two copies that must stay each fails a test.
- `lab chaos` and `outside` mix both kinds of volume, and `demo` loses two racks. Three releases' stored labs are raised under load, and each copy then serves alone.
- Once at a larger size: the last release wrote 128 MiB, which was raised to three copies in 2 s under fio. Two of four racks were then killed.
  fio saw no error, and the old data read back equal. Its slowest write took 488 ms, with all 14 nodes on three cores. That run found that the placement table ran two names together.

## Not built

- Serving with no operator after a power cut that kills a server, which [cannot be safe](three-copies-after-a-power-cut.md).
- A restore lists a half-filled third copy as stale, so it is then filled as a resync, outside the caps on moves.
- The check for room does not count other volumes that are still being raised.
- A rack's drops were not timed at the fleet's size.
