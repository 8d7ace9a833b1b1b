# Lost blocks counted as stored, though they had no room

**Found by** an independent tester (a model).

**How it showed.** After an accepted loss, 2,048 trims of 4 KiB made empty servers count 2 GiB as used, and other volumes got `ENOSPC`.
And a client that filled such a volume took both disks to their last byte. The stores hung, and did not start again.

**Cause.** The index listed lost and missing blocks among the stored ones. So they counted as used, and a write onto them passed for an overwrite, which nothing refuses.

**Fix.** Each chunk has a mask of its bad blocks, which format 5 saves. They count as unused, and a write onto them as growth.
An index of format 4 says which blocks are missing, but not which are lost. So in a unit with an accepted loss, a full server's primary takes no write for an overwrite.

Reserving room for lost blocks was considered, and not built: a trim of 4 KiB would still have taken a MiB.

**Test.** `TestBadBlocksTakeRoomOnlyOnceTheyAreWritten` fails on c42e6f0d. Both of the tester's scripts pass.

**Cost.** In such a unit, real overwrites get `ENOSPC` too while a server is full. A repair of a missing block needs room. Lost blocks that were saved in format 4 count as used until they are trimmed or moved.
A store that c42e6f0d has filled in this way has accepted writes that do not fit, so by the code it still needs a larger disk to start.
