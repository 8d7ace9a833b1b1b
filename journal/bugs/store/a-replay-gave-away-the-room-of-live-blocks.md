# A replay gave away the room of live blocks

**Found by** an independent tester (a model), on real processes with ext4 and XFS. c42e6f0d has it too.

**How it showed.** A client trimmed 7 MiB and wrote them again. Another program then kept the disks full, and the servers were killed. Neither started until that program's file was deleted. Nothing was lost.

**Cause.** The replay repeated each trim, though the blocks were live again. The other program took that room before the writes were repeated, and then the ballast.
An earlier fix had mended only the opposite case, a write that a later trim undid.

**Fix.** One rule replaces that fix. The first pass leaves the final index, which says what each slot keeps. The second writes only those blocks, and frees only the others.
By reading, that also mends a twin that [freeing a second slot's blocks](a-power-loss-revived-blocks-in-a-second-slot.md) had just made: a replay could write one of those again.

**Test.** `TestAReplayKeepsTheRoomOfBlocksThatWereTrimmedAndWrittenAgain` fails without the fix, and so does the tester's script.

**Cost.** A start that has writes to replay always goes through the index once more, in RAM.
