# Many gateways take a server past its memory

Still open. Overloaded by 120 gateways' large reads, a server with a `memory` of 512 MiB [peaked at 780](../docs/performance.md).

A connection is always read until it holds 512 KiB, so that nothing can deadlock. One read of 1 MiB gets in under that floor, whatever the budget has left.
By reading, those reads and the garbage collector's slack explain the peak. We did not measure their shares.

`TestManyGatewaysKeepToAServersMemory` shows the floor alone, with 80 gateways and the least `memory`, 64 MiB. It is expected to fail. No fix was tried.
