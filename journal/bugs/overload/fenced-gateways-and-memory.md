# Fenced gateways' pieces were outside a gateway's budget

**Found by** a developer (a model), by reading. A test then showed it; it was not tried on real processes.

**How it showed.** Four fenced gateways had 256 MiB of reads under way at a fifth.

**Cause.** The [pool](gateway-memory-and-workstations.md) counted only workstations. A fenced gateway's writes were bounded by its connection's 128 MiB, and its reads only by its own 1 GiB.

**Fix.** Fenced gateways share a second pool of 128 MiB. A gateway whose pieces are held up asks about a writer's life on its other lane, as `attach` does.

**Test.** `TestFencedGatewaysShareAGatewaysMemory`.

**Cost.** A fenced gateway has at most 64 MiB under way at each of the eight that it uses. Its effect on speed was not measured.
