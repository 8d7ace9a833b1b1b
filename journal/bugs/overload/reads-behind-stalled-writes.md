# Reads wait behind 64 MiB of their connection's stalled writes

It was found by the developers (models), and is still open. `TestStalledWritesHoldUpNoReadOfTheirConnection` pauses a secondary, sends 67 MiB of writes, and then reads a block that they do not touch.

## Cause

NBD is one stream. The read's header is behind the data of writes for which the connection has no room.

## What failed

Small requests were given 4 MiB beyond the connection's 64. With exactly 64 MiB of writes the read was then served. With the test's 67 it still waited: the next request in the stream is a write. That was not kept.

To reach the read, the gateway must keep those writes or fail them. More memory only moves the threshold, and failing them gives errors to writes that the failover would have served. A second connection's reads do not wait.

**Cost.** None, since no change was kept.
