# Releasing a volume, and changing its access

## The problem

`volume release` returned once the log had the fence. An owner that was cut off together with its gateway and one unit's servers went on being acknowledged there,
while the next owner wrote to the other units. The block promises held, and the file system had two writers.

## Options

- **Commit, and then wait for the servers.** By the time that the wait fails, the volume is free and another client may have taken it.
- **Read the servers' reports.** One that was cut off a second ago still has a fresh report.
- **Write the fence into every unit.** That is durable, but costs a write to each of up to 131,072 units, and a server gets the fence again when it starts.
- **Ask the servers before and after.** Chosen. If one does not answer beforehand, nothing is done. A cut between the two steps gives an error that says not to mount the volume, and so does
  each repeat until the fence has arrived.

Every server with a current copy counts, because a secondary can take over. A dead one stops counting once its units go on without it, so one dead server does not need `--force`.
When it returns it gets the fence with its seal, as [a later reading](reading-for-faults.md) found that it must.

## Access lists

`volume access --readers viewer` replaced both lists, and so cut off the owner. The log now refuses that unless it is forced; a check outside the log could race with a first write.
The log does not know the address of a writer that has a certificate or a tag. So it refuses to take away any network that may have let that writer in. That errs towards asking.

## Recipes

A viewer mounted with `norecovery` saw none of five files that had just been synced on ext4, and got no error. After `fsfreeze` on the owner it saw all five.
Replaying the journal into an overlay on the viewer would need no step on the owner, but takes device-mapper and several more commands.
