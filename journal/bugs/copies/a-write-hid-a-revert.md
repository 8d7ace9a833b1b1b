# A write hid that its copies were reverted with their memory

**Found by** a design review (a model), by reading.

**How it showed.** Every current copy is reverted to a snapshot of its memory, and the first request is a write. It reaches the disks, and then the round with the managers stops the processes. After their restart they served old data, with every manager well. One copy was enough: a reverted primary came back with a head as high as its secondary's, or higher, and the secondary's write was lost.

**Cause.** A head is a count, and the reverted process gave the forgotten write's head to another. Being found out left no trace on the disk.

**Options.**

| option | why not |
| --- | --- |
| A round before each write is ordered | A third round for each write. Merges, fences and writes that were already in memory move the head without one. |
| A salt in each floor, and a file of the last salts | New formats for the log and the disk, and an older level would stay open. |
| The disk counts as old as a whole | One busy unit would stop all the server's only copies. |
| Go back to the last witnessed head | The data has later changes, so the copy would pass for the equal of a partner at that head. |

**Fix.** A process that is found out takes away the head of each copy that has changed since its last answered round (`replica/disown.go`). The copy is then a very old disk, which every existing rule handles. A round follows each change within 250 ms, so idle copies keep their heads. The price: if every current copy had such a change, the unit waits for `accept-loss` even where nothing was forgotten.

**Two more faults showed.**

- Versions came from a counter, which is reverted too. A new write to the forgotten write's chunk got its version, and a resync would have skipped that chunk. Each version is now drawn afresh. This was found by reading.
- Three copies that all lacked a write dropped one, and then waited for ever with no command to offer. The primary knew only of the last copy that it had met. It now drops all that it has met.

**Tests.** `TestAWriteCarriesNoRevertedCopyPastItsFloor` read old data with one, two and three copies, in 3 runs of 3. `TestARevertedPrimaryDoesNotOutbidItsSecondary` did with an equal head and a higher one. Its first form passed without the fix, since the writes had not reached the primary in 10 ms. Forks of the links play the forgotten write: no real machine was reverted.

**What remained.** A process that is killed after such a write, and before it is found out, left no trace, until [receipts had salts and every request met the managers'](../../design/gateways-make-the-rounds.md) (`TestRevertedCopiesTakeAWriteAndAreKilledBeforeTheyAreFoundOut`).

**What remains.** The disk has the salts of the last one or two changes, and of those that were in flight. More changes in turn, and then a kill, still hide the revert (`TestRevertedCopiesTakeSeveralWritesAndAreKilledBeforeTheyAreFoundOut`). At level 7 the managers have no salts.
The store could keep every change since the last answered round, with no new format. That was not built: it takes 56 bytes of index, and space in each checkpoint, for each change on every busy unit, and needs a bound that only moves the limit.
It was [tried later](../../design/salts-of-unheard-writes.md), and a narrower form kept. That test now passes.
