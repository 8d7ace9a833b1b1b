# Many gateways take a server past its memory

**Found by** the project's developers (models), in a benchmark.

Overloaded by 120 gateways' large reads, a server with a `memory` of 512 MiB [peaked at 780](../../design/figures-up-to-b302a5a5.md).

A connection is always read until it holds 512 KiB, so that nothing can deadlock. One read of 1 MiB gets in under that floor, whatever the budget has left.
By reading, those reads and the garbage collector's slack explain the peak. We did not measure their shares.

`TestManyGatewaysKeepToAServersMemory` shows the floor alone, with 80 gateways and the least `memory`, 64 MiB.

## A cap on the floors would not cure it alone

With 120 gateways on 3 cores, a server's heap was 365 MiB, and its next collection was due at 640. So the collector's slack is about half of the peak. The gateways were so starved that most reads failed, so that is only a rough guide.

The floors count in the pool, so 120 of them hold about 120 MiB. A hard cap at half of the default `memory` would never be reached, and would pass the test without lowering that peak.
A lower cap can be held by the unsent replies of gateways that are cut off, and would then stop every other gateway's large reads.

A cap at half of `memory`, checked before each of a gateway's calls is read, was tried in the simulation. The test's reads then held 32 MiB in place of 90.
But while they were stuck, one small call from a quiet gateway got no answer in 10 s, where now it is served. That trades memory for an outage of healthy units, so it was taken out.

## The fix has two parts

1. **A server books each call of over 64 KiB before it takes it,** from three eighths of `memory`, in order of arrival. It reads the call's header first, so a quiet gateway's small calls never wait.
   The test's reads, and as many writes, now hold 24 MiB in place of 90. Its handler used to name a reply's size, which is too late to wait: it holds the lock of the caller's turn.
2. **Garbage may fill only what the live heap leaves of `memory`.** Go's own memory limit would do that, but a server whose index outgrew it would collect without end. So the server sets the growth after each collection, and never below the part that has pointers.

The [scheduler](../../design/overload.md) had already lowered the peak. With 120 gateways on five busy cores, each reading 1 MiB at depth 32, it was 386 and 398 MiB with neither part, and 295 and 387 with the first, and 413 with both.
So that load no longer shows the fault, and the second part rests on the heap figures above, not on a measured gain.

**Cost.** If over 64 gateways are cut off at once with large replies unsent, the others' large calls can wait until those connections end, which takes up to 30 s. With a smaller `memory` it takes fewer.
