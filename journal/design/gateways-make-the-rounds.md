# Gateways, not servers, call the managers

## The problem

[The guard against reverted servers](managers-as-witnesses.md) had each server call the managers for every read, and each copy for every write.
That cut cached 4 KiB reads from 27,500 to 7,800 a second for each core, and writes from 5,300 to 2,700. Servers' rounds are paced by the fleet's size, so a write took 5.5 ms among 124 real nodes, against 0.9 before, and 17 ms among 520 simulated ones.
When the managers paused, a write stalled for 200 ms, and one to an only copy for 1.1 s.

## The rule

A gateway asks most managers for the unit's receipt before it sends a request, and tells them the reply's before it answers. One round carries all that waits at that gateway, for all servers. `member/rounds.go` has the argument.
If the managers are late there, the request goes, or goes again, to a copy that makes the same two rounds with the same code. Secondaries call nobody.

| case | what was chosen, and why |
| --- | --- |
| Patience | 10 ms at the gateway, and 20 ms at the copy. One request can meet both. With 15 and 20 the longest simulated write took 38.7 ms, too near a frame. |
| An only copy | It keeps its quorum, whose managers now get 20 ms and not 100. If the gateways make that quorum, its rounds count the managers as late at once. Three waits in a row would add up to 50 ms. |
| A hedged read | Its receipt is that of the last client's write that the secondary knows to be agreed. The agreed head itself would not do: a merge moves that past the primary's receipts, and the primary would take itself for reverted. |
| A sender's receipt from an earlier term than the managers' | A request has room for one receipt, and a later term's says nothing of an earlier term's writes. So the server asks for that request. |
| Two gateways that tell of one unit at once | The managers cannot see which receipt follows which, and refuse one. The unit's rounds are then left to its primary for 5 s. Without that, over a tenth of such writes were sent twice. |
| `never_put_back` | Every copy's server must have it, since receipts are now what finds out a secondary. The gateway learns it from replies, and then leaves the rounds to the server, which makes none. So a gateway that is wrong about it loses only time. |
| Block status | Its reply has no receipt, so the server makes its rounds. |
| The upgrade | Level 7 keeps the servers' counted rounds, as `CountRounds`. A server leaves one last count as it learns of level 8. Its watches nearly always do that too, so no test fails without that round. |

## What it gives up

Requests go on without the managers after 30 ms, where it was 100 ms or 1 s. Their receipts are still sent, so a pause loses none that it did not lose before.
A cut or a restart of most managers is different: nothing reaches them until it ends. One that lasts from 30 to 100 ms, or to 1 s for an only copy, used to be outwaited, and now counts as a longer one does.
If the servers and gateways lose power before it ends, and every current copy returns on an old disk, its writes are lost unnoticed.
To keep the long waits for a cut, and shorten only those for a pause, a node would have to see the managers' kernels acknowledge. TCP may hold that back for 40 ms, so it was not built.

## Wrong guesses

- "Their receipts are still sent" was at first false for a pause. A manager has one call in flight, so a write's receipt waited behind the unanswered ask, while the write was acknowledged. A pause of 90 ms, a power cut of the other nodes within it and two old disks then gave old data, where level 7 outwaits the pause (`TestAWriteDuringABriefPauseOfTheManagersOutlastsOldDisks`). It was found by rereading the rule against that history. For 200 ms a server now [posts](../../internal/control/member/posts.go) each receipt before it answers.
- The bound on the log's lag held a write for 200 ms as managers resumed from a pause of 2 s, since they counted the pause as lag. A node that has found them silent now gives them 1 s to catch up.
- A write that is cut off from the managers now reaches the disks 30 ms later. Four stories gave it 20 ms, and so no longer met their fault. Two showed that by a known bug that went missing, and one of those seemed to be fixed for the wrong reason. A search for the pattern found the others.
- The first test of a read that must tell paused the writer's gateway, and passed with the rule taken out. It now cuts that gateway off, and fails without the rule.

## Ideas that failed before this

| idea | why not |
| --- | --- |
| Keepers: a gateway and a server in another rack hold each receipt | As fast as this (9,700 reads and 4,000 writes for each core, against 11,400 and 4,200, in noisy runs). But if servers and gateways lose power and both disks are a moment old, only the managers could have known (`TestTheManagersAloneKnowThatBothDisksAreOld`). |
| The writer's gateway as the only one that knows | It loses power with the servers. |
| A round beside the sync | A floor that is sent early makes a plain power cut look like an old disk, and a round with no floor misses one. |
| Reads from one copy, with listed readers | It gained nothing measurable, and a sleeping laptop could block writers. |
| Going on after a power cut without an absent partner | That partner may be the last to know (`TestOneOldDiskDoesNotGoOnWithoutItsPartner`). |
