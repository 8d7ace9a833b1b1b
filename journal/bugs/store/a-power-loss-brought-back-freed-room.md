# A power loss brought back room that had been freed

**Found by** the [aimed simulation](../../design/aimed-faults.md), which compares each server's data files with the bytes that it counts. It is not shown on real processes, since a kill undoes no punch.

**How it showed.** In 3 of 181 runs, a server's data files took 1 to 2 MiB more than it counted, and still did 40 s later. No answer was wrong.
A real disk would hold more than `status` says and `capacity` allows, until those chunks were filled or freed.

**Cause.** A freed slot is punched, and is then handed out as one that takes no room. The punch is durable only at the next checkpoint.
If a sparse chunk got the slot and the power failed first, the old chunk's blocks came back in the new one's holes. A start punched only the slots that no chunk had.

**Fix.** After a replay, the store punches the holes of each chunk that got its slot in the journal.

| option | what became of it |
| --- | --- |
| Sync the data file before a punched slot is used again | Not built. It would write back all of that file's dirty pages, outside the checkpoints' pace. |
| Punch as each record is replayed | Not built. It would have to spare whatever later records put in the slot without the journal, and a mistake there loses data. |
| **Punch by the index that the replay leaves** | Chosen. What a hole contains is never read. |

A large write onto holes that a crash cuts short can still leave its own bytes there, uncounted. That follows from the code, and was not tried.

**A wrong guess.** The first dump showed whole freed slots with data. Those were the spare ones, which go within 2 s.

**Test.** `TestAPowerLossBringsBackNoFreedRoom`, in `sim/aimed`. Without the fix it found 1,658,880 uncounted bytes.

**Cost.** A start after a crash goes through the index once more, and punches each run of holes in the sparse chunks that are new since the last checkpoint. That was not timed.
