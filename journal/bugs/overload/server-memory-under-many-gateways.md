# Many gateways take a server past its memory

**Found by** the project's developers (models), in a benchmark.

Still open. Overloaded by 120 gateways' large reads, a server with a `memory` of 512 MiB [peaked at 780](../../../docs/performance.md).

A connection is always read until it holds 512 KiB, so that nothing can deadlock. One read of 1 MiB gets in under that floor, whatever the budget has left.
By reading, those reads and the garbage collector's slack explain the peak. We did not measure their shares.

`TestManyGatewaysKeepToAServersMemory` shows the floor alone, with 80 gateways and the least `memory`, 64 MiB. It is expected to fail.

## A cap on the floors would not cure it

With 120 gateways on 3 cores, a server's heap was 365 MiB, and its next collection was due at 640. So the collector's slack is about half of the peak. The gateways were so starved that most reads failed, so that is only a rough guide.

The floors count in the pool, so 120 of them hold about 120 MiB. A hard cap at half of the default `memory` would never be reached, and would pass the test without lowering that peak.
A lower cap can be held by the unsent replies of gateways that are cut off, and would then stop every other gateway's large reads.

A cap at half of `memory`, checked before each of a gateway's calls is read, was tried in the simulation. The test's reads then held 32 MiB in place of 90.
But while they were stuck, one small call from a quiet gateway got no answer in 10 s, where now it is served. That trades memory for an outage of healthy units, so it was taken out.

**Cost.** None, as the product is unchanged.
