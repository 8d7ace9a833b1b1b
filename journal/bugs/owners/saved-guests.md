# A guest that was saved wrote from its old cache

**Found by** the project's developers (models), who listed it in the manual as a limit.

The manual admitted this, and it had been seen on real processes. Saving a guest ends its QEMU in order. Another client could then write, and the guest, once resumed, went on from what it had read before.

## Cause and fix

A goodbye was taken for the end of a client's cache. A resumed guest and a booted one send the same bytes, so no inference helps. The goodbye of a connection that opened with `/own` now frees the volume, but stays on the roster as a lost connection.
Another identity's write outdates it until `volume readmit`. A tool that writes under the guest's tag does not clear the entry, and on `attach`'s port neither does a restart of the host.

A guest that does not use `/own`, or that uses `attach`'s socket without naming its start, is not covered. Nor is a saved state that is resumed after the same tag has written.

## Test

`TestAGuestThatWasSavedIsOutdatedByAnothersWrite`, in the simulation.

## Cost

Each hand-back to a guest needs `readmit`, even after a shutdown. Each guest's tag stays in its volume's roster, and so a deleted volume that had a guest counts towards the 100,000 names that the log keeps.
