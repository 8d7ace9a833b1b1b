# Three copies after a power cut

[Three copies](three-copies.md) were meant to serve with no operator after a power cut that one server, or one rack, does not survive.
**They do not. They wait where a pair waits, until that server returns or `node disk-lost` gives it up.** Serving at once was built, and gave one wrong answer and one loss.

The copies are on A, B and C, and A stays away. In the plain history all three have `1`, and the power fails.

## The managers forget an approval

At first the log let two copies that it had heard drop a third that it had not. But take this history:

1. All three have `1`. B and C lose power, and the managers' disks are copied.
2. The log lets A drop both, and A acknowledges `2`.
3. The rest lose power. The managers return on those copies, and everybody but A starts.

B and C stopped before anything differed, so their disks are as in the plain history. So are the managers', and gateways remember nothing. With three servers nobody else is left.
With more, let those be off from step 1 too, or be put back with the managers. Every node in reach then has the same state in both histories, and any rule answers both alike.
`1` is right in the first and wrong in the second. So **no rule has all three of these**:

- One copy may write alone when the other two die at once.
- Two copies serve with no operator after a power cut that kills the third.
- Managers on old disks cause no wrong answer.

Each limit of [the fault model](../../docs/guarantees.md#the-limits-of-the-fault-model) that serves old data asks for more than this history does:

| | copies put back | who must forget | an operator | a pair |
| --- | --- | --- | --- | --- |
| Everything that knew of a write forgets it | All | Gateways and the log | No | Wrong |
| An old disk's partner is declared lost | One | Gateways and the log | Yes | Wrong |
| This history | **None** | Gateways, the log and any other servers | No | **Waits** |

It would have been a new and weaker limit, which only those who paid for a third disk could meet.
A pair had one history of this kind, which was far narrower, and [has been fixed](../bugs/restore/managers-forgot-the-end-of-a-move.md).

| option | why not, or why |
| --- | --- |
| Serve, and add a limit | See the table. |
| Never write on one of three copies | Two servers lost at once would give `EIO`, which is the other reason for a third copy. |
| Other servers save each approval before it is used, and are heard after a gap | It only lengthens the list of who must forget. Put them back with the managers, as a snapshot of a site does, and a pair still waits. It also needs a fourth server, and a sync in each double fault. |
| **Wait** | One command, which risks nothing unless disks were put back. |

So `State.MayDrop` drops no copy while another current one is unheard. Refusing only to drop the unheard one was not enough: the two that returned then dropped each other, and the command left one copy.

## Two disks are put back

Two restarted copies also used to vouch for each other, on the assumption that at most one disk is old. Let all three take `2`. The servers and gateways lose power before the log has that floor, B and C are put back, and A is late.
B and C served `1` and dropped A. **When A returned it was refilled, and `2` was gone for good**, though its disk had never failed. That happened with A in each of the three roles.

Again nothing in reach tells this from the plain history, and a pair on A and B waits.

| option | why not, or why |
| --- | --- |
| Serve, and count it as "every copy is put back" | Two disks are put back in both. But that limit ends when a right disk returns, and here that disk was overwritten. |
| Serve, and compare A's head when it returns | A head also counts writes that nobody acknowledged. So a server that merely boots last would stop its units for an operator, where a pair waits some seconds. Not built. |
| **A restarted copy must meet a trusted copy, or else every current one** | It is the pair's rule, for any number (`replica/trust.go`). |

Secondaries do not meet each other, so the primary opens their sessions again once it is trusted. A secondary no longer asks to lead in the place of an absent primary, since it could do nothing with that.

## What a third copy still gives

- Two servers lost at once give no error, and one leaves two copies.
- While one copy has kept running, it vouches for the others, so a rack's power cut needs nobody, unless most managers restart too.
- After `disk-lost` two copies remain, and the old data of "an old disk's partner is declared lost" takes two old disks.

`sim/three/powercut_test.go` has each history. The second rule alone also stops the first history, but not if B and C were only cut off and kept running, so each rule has a story that fails without it.

## The model

`model/copies.pml` has the restart rule, and `TWO_OLD` puts two disks back. With the old rule (`TWO_VOUCH`) it finds the loss in 0.9 million states.
With the new, it finds none in three epochs, three restarts and one change (32 million), or in two epochs and two changes (14 million). CI runs two smaller searches.

Its first run failed with the new rule too. A asks to resign, B and C are both put back, and only then does the request commit. No node can tell that from a drop
that came first, after which every current copy is put back. There only floors and receipts show the old disks, as with a pair. The model has neither, so it leaves that history out.
