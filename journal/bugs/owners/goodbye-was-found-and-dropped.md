# A goodbye that had been found behind a full connection freed nothing

**Found by** an independent tester (a model), on real processes, after [the first fix](goodbye-behind-a-full-connection.md).

**How it showed.** In an outage, an owner with over 16,384 writes waiting sent `DISC` and closed its socket. It stayed the owner, even after the outage.

**Cause.** The front end found the goodbye ahead, but counted it only if it also read that far. The first replies met a closed socket, which ended the connection as a lost one.

**Fix.** A goodbye that has been found counts, however the connection then ends.

**Test.** `nbd` `TestAGoodbyeThatWasFoundAheadCountsThoughItIsNeverReached`.

**Cost.** None that is known.

**What remains.** A client that keeps its side open behind a full connection is not heard until there is room. Its goodbye may not even have left its own host. It is still waiting for its replies, and frees the volume once it has them. The changelog had promised more, and was corrected.
