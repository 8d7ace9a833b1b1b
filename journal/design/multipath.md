# Multipath by ALUA: a model and a plan

**Not built.** There is only `model/multipath.pml`. Today two sessions of one initiator are one cache, and the second is write-protected or replaces the first.

**Problem.** An initiator that cannot run `attach` waits for as long as its gateway is down. With several paths, a write that it gave up on one can land on a later one: stock targets did that in 8 trials of 8.

**Why it waits.** Linux's tightest settings left a silent path after 2.1 s in those trials, and its defaults after 15 s, whatever the target reported. `attach` takes tens of milliseconds, and now builds for all three systems.
Desktop Windows and macOS have no multipath, and ESXi and Windows clusters need reservations too. So it would help few, and add a case to the rules for owners.

## The design

All paths read, and one writes. A write on another path takes over: it gets a generation from the log, has its unit store that fence, and has the initiator answer a ping. Only then is it sent.
After the ping, any later write needs a higher generation, which fences this one. A fenced write gets `BUSY`, and is never repeated.

The model has one block, three commands and four generations, with aborts, lost paths, `BUSY` at the deadline, and a colleague on a shared volume. It finds no error.
CI searches two paths in seconds. Three took 133 s, and 175 s shared. It leaves out resets, logouts and failovers of the unit.

| variant | what lands on a later write |
| --- | --- |
| Every path writes | One that a lost path held |
| No ping | The same, after it has taken over |
| The ping before the log, as `Writer.own` has it | One that was given up between the two |
| The ping before the unit's fence | The same, since the old path could still write there |
| No more pings once every unit has the fence | One that was given up before the fence spread |
| A fenced write renewed and repeated | That write |
| No barrier among one path's writes | One that got `BUSY` at its deadline |
| An abort answered at once, with a barrier | None need: it lands after the answer, which is wrong by itself. |

Two of these were in the first plan. **The shortcut needs one last ping,** after the fence is everywhere. And **an abort must keep [today's rule](iscsi.md#aborts).**
Shared volumes needed no new rule, given a fence for each client. A write that has failed can still land on a colleague's, as with one path.

## What comes next

1. A takeover in the log: a generation and a required fence, for a connection with the owner's tag. Only the last path's logout frees the volume. Add both to `owner.pml`.
2. In the writer's numbering, hold each unit's first write for the fence and the ping. Paths skip `Writer.displaced`'s repeat.
3. In `scsi`: the TPGS bits, a port group for each gateway in page 83, `REPORT TARGET PORT GROUPS`, and a unit attention when the writing path changes.
4. Paths in `sim/initiators`, and dm-multipath in the guest, behind paused relays.
