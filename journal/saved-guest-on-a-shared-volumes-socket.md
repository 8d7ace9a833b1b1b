# A saved guest on `attach`'s socket is not outdated across a change of sharing

This bug is open. An independent tester (a model) saved a guest that had opened the socket with `/own` and no start. Another machine wrote, the volume was made shared, and the resumed guest wrote from its old cache.
The same happens to a guest that is saved while the volume is shared, if that ends and another writes.

## Cause

On a shared volume all the socket's processes are one writer, so the log neither vets nor lists a guest among them. The resumed guest is a new process, and has no token.

## What was considered

No fix was built. To treat every `/own` on the socket as a plain client would lose what `attach` knows of processes: a second guest with the tag would be taken for the first.
To vet only the writer's registration would miss a guest that joins a writer which is already there. A whole fix needs a call to the log for each such handshake, and a visit that is no writer's.

`TestASavedGuestOnASocketStaysOutdatedOnceTheVolumeIsShared` shows it, and is marked as expected to fail. A guest that names a start is a plain client there, and the log does vet it.
