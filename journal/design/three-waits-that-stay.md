# Three waits that stay

Each of these stops a unit though no acknowledged write is missing. For each we looked for a rule that serves it, and found a second history in which the same rule answers wrongly.
We worked these out on paper, and built none. Each has a test that is expected to fail.

## A server returns after `recover` with an unanswered write

1. The secondary syncs a write. The power fails before the primary does.
2. Both sync it, and the client is answered. The power fails, and the primary's disk is reverted to just before the write.

The secondary stays away, `recover` goes on without it, and it returns. Both servers' disks are the same in both histories. In the second the unit has been serving old data, and only the stop ends that.
Since [the heir stores first](never-fork.md), nearly every write in flight at a cut makes the first history. A tester's script stopped 5 units of 24.

| option | what it costs |
| --- | --- |
| Weigh only the head that the returned copy knows to be agreed | The unit's last write is never known to be, so the second history is served for good. `TestRecoverKeepsTheDiskThatWasLastToKnow` is that history. |
| The same, and trust the [managers' files](receipts-on-disk.md) for the last write | They lack the last 10 ms of a power cut, all writes that went on without them, and all if they are reverted too. |
| The same, and tell the secondary that a write is agreed before answering it, if the managers are late | It closes only the middle one of those three. And it adds a sync just where a pause of the managers has already used up a frame. |
| Do that for every write | It is sound. Every write would take a third sync in a row, and another round trip. |
| Have the primary note each write's head on its disk as it sends it | That sync races the secondary's, so it helps only sometimes. A snapshot taken in between would pass for a power cut. |
| Apply the returned writes | A write that its client has given up would land after a file system's recovery. |
| Fail only the blocks of those writes, until they are overwritten | It is sound, and the best that we saw: the two histories differ in no other block. The record must carry the ranges, and the primary must tell which were overwritten since, in every layer. Reads of the rest would still fail. |

We did not trade a wrong answer for this wait. The last row is the one to build.

## An only copy loses its deputy and the managers

1. The deputy and most managers are dead.
2. They are cut off from the primary, together with the dropped copy and a gateway. That copy takes the deputy's log, and relieves the primary.

The primary and its gateways see the same in both. ca46262b could serve the first because it had no relief, and so gave `EIO` in the second.

| option | what it costs |
| --- | --- |
| Most gateways decide between a dismissal and a relief | Every relief would then need most gateways, and with two it needs both. A rack that takes a primary and a gateway with it is far commoner than this. Gateways also forget their votes when they restart. |
| While the managers are away, the deputy promises to give no relief | The primary may then lose its deputy, but the unit may no longer lose its primary. That swaps a wait for a loss. |
| Defer the dismissal in the entry that names the deputy | The log would have to enact it before any relief, so there would be none. |

If the deputy is lost 5 s or more before the managers, [its dismissal is deferred](deferred-drops.md) or made by then, and the unit is served.

## An approval commits late

A primary with no deputy asks to write alone, and the request lies in a log whose disks hang. The secondary returns, and both serve on. The primary dies, and the request commits.
The log cannot tell this from a primary that heard of the approval and wrote alone for a moment.

The primary could leave a waiver with its secondary, as the holder of a deferred drop gives one to the log. That needs a field that ties an approval to the epoch it was asked in, and a way for a stale copy to take over with no log.
The wait needs a unit with no deputy, most managers' disks hanging at that instant, and then the primary's death. That is too rare to be worth a second way in which a stale copy becomes the primary.
