# A reader that was shut out went on reading an archive

**Found by** an independent tester (a model), on real processes.

**How it showed.** A gateway was cut off with a rack that had shards, but no unit of the volume. `volume access --remove` and `credential revoke` succeeded, and the reader still read 29 s later.

**Cause.** A change holds once every gateway has heard, or every server that may answer. The second list had only the units' servers.

**Fix.** While a gateway has not heard, a change to a volume with an archive is pending until every server has. The servers that the sets name are not enough: a rack that stays cut off has its shards rebuilt elsewhere, and goes on serving the old ones. A server that is removed, or whose disk is declared lost, does not count.

**The same mistake elsewhere.**

- A server that is in reach kept serving a shard that had moved away, though it no longer hears of that volume's lists. It now refuses clients, whose gateways decode.
- Block status was judged by no server. It now reads one byte of the archive for the client. If too few shards answer that, it shows no holes.

**Tests.** `TestShuttingAReaderOutIsPendingWhileAShardMayServeIt`, `TestAReaderThatLosesAccessGetsNoBlockStatusThoughItsGatewayIsBehind`.

**Cost.** With a gateway and any server both away, such a command is pending, where it succeeded. In a cluster with archives, one absent server keeps a revocation by serial number pending, since the certificate may be a gateway's. Each piece of a block status costs one read of 4 KiB. `nbdinfo --map` of 256 MiB took 17 to 22 ms, and 14 to 18 ms before, in three runs of each on a busy AMD EPYC with 0.65 s stolen in 84 s.
