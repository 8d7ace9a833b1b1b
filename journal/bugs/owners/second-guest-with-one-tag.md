# A second guest took a running guest's volume

**Found by** the project's developers (models), who listed it in the manual as a limit.

The manual admitted this, and it had been seen on real processes: a second QEMU with the same tag took the volume while the first one's gateway paused for 0.15 s, or at any time after that gateway's restart, since an idle QEMU does not reconnect.
The first could come back once the second had left or lost its own connection, and write from its old cache.

## Cause

"The guest returns" and "a second guest arrives" sent the same bytes. A longer wait would only narrow the first case, and does nothing for the second.

## Fix

The recipe now names each start of QEMU: `VOLUME/TAG/own/START`. QEMU repeats the name when it reconnects. While such a guest is the owner, no connection with another start is let in or may fence it.
If it loses the volume to a deletion, another start's write outdates it as another identity's would.

| option | why not |
| --- | --- |
| A new tag at each start | A [saved guest](saved-guests.md) would return as a new client. |
| Let the new start take a silent guest's volume, and outdate the old | Nothing is corrupted, but a mistake stops a running guest. |

A guest that follows the earlier recipe, with no start, is as exposed as before: nothing in what it sends could tell.

## Tests

Those about second guests in the simulation's `guests_test.go`. The guide's check of a client that returns through HAProxy from another machine now gives both the same start.

## Cost

A guest that crashed, or shut down with no connection, starts again only after `volume release --no-bar`. A writer's record gains a field, in the log, the catalogs and the wire.
