# A saved guest on `attach`'s socket was not outdated across a change of sharing

An independent tester (a model) saved a guest that had opened the socket with `/own` and no start. Another machine wrote, the volume was made shared, and the resumed guest wrote from its old cache.
The same happened to a guest that was saved while the volume was shared, if that ended and another wrote.

## Cause

On a shared volume all the socket's processes are one writer, so the log neither vetted nor listed a guest among them. The resumed guest is a new process, and has no token.

## Fix

Before such a guest joins the socket's writer, it registers as a guest of its own and leaves at once. The log refuses that if it is outdated, and otherwise keeps it listed, as it does any guest that has left.

To treat every `/own` on the socket as a plain client would lose what `attach` knows of processes: a second guest with the tag would be taken for the first.
To vet only the writer's registration would miss a guest that joins a writer which is already there.

## Test

`TestASavedGuestOnASocketStaysOutdatedOnceTheVolumeIsShared` and `TestAGuestThatIsSavedOnASharedVolumesSocketIsOutdatedOnceThatEnds`, in the simulation.

## Cost

Two more log entries for each such handshake, and the socket's first write waits for the managers. Speed was not measured.
The log cannot tell which of the socket's processes wrote. So if the name passes to another shared volume, the guest [needs `volume readmit`](stale-writes-into-a-shared-namesake.md) before it writes there.
