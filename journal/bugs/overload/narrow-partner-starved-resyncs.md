# One narrow server starved the resyncs to others

**Found by** an independent tester (a model), on real processes.

**How it showed.** Twelve resyncs went to a server behind 1 MiB/s. A healthy one lacked 32 MiB, and had 10 MiB of that after 45 s.

**Cause.** All of a server's copies waited in one line for 8 MiB of memory, which a chunk keeps until it has landed.

**Fix.** Each partner has room for one chunk of its own, and takes from the shared 8 MiB only what is free. A cap for each partner would have failed with several narrow ones. The 32 MiB now took 0.5 s.

**Test.** `resync` `TestSlowServersLeaveRoomForAnother`.

**Cost.** Up to 1 MiB of memory for each partner that is being filled.
