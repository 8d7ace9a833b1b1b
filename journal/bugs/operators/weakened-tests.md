# Tests that had been weakened after they failed

**Found by** a model that read the tests' history. Each is as strict again as it was, or was wrong and has a replacement. Only the slow storm needed a change to the product.

| test | what had changed | now |
| --- | --- | --- |
| The history checker | A failed zeroing could land any number of times, which hid [a trim that landed twice](../copies/trim-lands-twice.md). | It lands once. The checker still agrees with an exhaustive search: 500,000 histories, most with many failed zeroings. |
| `lab chaos`, stalls | They counted from when a request was sent. | They count from when it was due again. The change was reverted whole. |
| `lab chaos`, exits | A server whose disk was failed could end if it took 100 ms to say that it had joined. | Only a process that the run has just started, and has never seen joined, may end. The first form was wrong: a server that cannot record its start must exit. |
| The contest of owners | It ends with no write in flight. | It still does, since copies may differ while a write is under way. `TestAnAbandonedWriteEndsOnBothCopiesOrNeither` leaves at every stage of a last write, and then compares the disks. |
| Restarts under steady patterns | No manager restarted unless paths joined them all. | Only the majority that is left is spared then. Restarting one of those was wrong: it may not vote until it has heard a leader or all the others, as its disk may be old. |
| One pattern after another | It reads the current copies 400 ms after the change. | Unchanged. The network can change between the leader's last check and its commit, so no system could pass the first form. The promise is about copies that are current, and that approval has made the other stale. |
| Disks that turn slow | They slowed by 100 ms a second. | They slow in one step again. The system passes that by now: a follower that answers is waited for three times as long as when the test was changed. |
| The classifier's slow storm | A limit of four changes became a relative check. | It has both. [Links now wait](../links/brief-flaps-get-link-verdicts.md#a-slow-storm) while their node is joining a hold. |
| A stuttering server | It was left out, since it failed 1 run in 60. | `TestAStutteringServerIsNotCalledDown` has the same five stops, and allows no approval either. The first form was never kept, so the 50 ms between stops is a guess. It passed 150 runs of 150. |
| `outside` | See [its own entry](outside-excused-too-much.md). | CI runs it. |

The checker's first repair let each stretch of a block's history use a failed zeroing once. Stretches are checked apart, so two of them could still use the same one.
Those that a failed zeroing may have landed in are now also checked together.

Once CI ran `outside`, two of its scenarios had to follow the product. [One demanded too much](../copies/only-copy-moved-beside-its-resync.md) of a drain.
In `old-log-unheard-partner` a server is killed before it has saved the proof that a lost epoch now needs. It is refused, so the scenario does the restore that the refusal asks for, and then reads everything back as before.
`old-log-unheard-partner-with-proof` gives the server time to save it, and allows no such refusal.

**Cost.** None to the product, beyond what the linked entries give.
