# A higher count replaced the proof that a process was put back

**Found by** a developer (a model), by reading, when [signed counts](../../design/signed-counts.md) were built. The manual had it as "under 64 messages".

**How it showed.** Only in a unit test. A process that is put back goes on sending, and its counts pass the forgotten ones. If one arrives, the peer has nothing left to show that the process does not remember.

**Cause.** A peer kept only the highest count.

**Fix.** A count replaces only the one before it on its own connection, which the sender has named and so remembers. The peer keeps up to 64 others, and shows each once on every connection, lowest first.
Each goes in a frame that the last release already reads, so no level is needed, and an old `attach` is found out too. A process keeps 128 salts, since a greeting shows only the highest count and lets 64 more be issued.

Keeping and showing the last 64 counts of any kind would have taken 1.5 KiB in each write, or a new frame.

**Tests.** `TestNoHigherCountReplacesTheProofOfASnapshot` and `TestAConnectionShowsEachOtherConnectionsLastCountOnce`, in `seal`.

**Cost.** 66 bytes in a write for each other connection on which that peer has written since the last.

**What failed.** The first version put the further frames in front of a batch, and forgot to move the places of its large bodies. `TestCallsFirstArriveInOrderThroughChangingRoutes` then got 300 answers of 12,001.

**What remains.** A peer of the last release keeps one count. And a process issues no new count while 64 are unanswered, so a peer is no witness of what was sent to it after that and before its next answer.
