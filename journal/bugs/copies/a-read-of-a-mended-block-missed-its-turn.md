# A read of a mended block missed its turn

**Found by** an independent tester (a model), on real processes. It came with [trying such reads one at a time](../store/reads-of-a-slow-bad-sector-kept-the-disk-busy.md), and was never released.

**How it showed.** Through `attach`, 32 reads waited at one bad block and one at another, whose other copy was away. A write mended the second block after 3 s. Its read still got `EIO` at 15 s.

**Cause.** Through `attach` each try lasts a gateway's whole turn of 2 s, so only seven reads were tried again within a deadline.

**Fix.** A refused try now counts for all reads of the same bytes, so turns go round the ranges and not the reads. And in the last turn before its deadline, a read goes to the gateway without waiting for the others.

**Test.** `TestAReadOfAMendedBlockIsServedThoughOthersAwaitACopy` has a case for each rule, and both fail without the fix. The tester's read is served after 3.6 s.

**Cost.** Through `attach`, each such read costs the disk one more try near its deadline. That was not measured. With reads of many different bad ranges, a mended one still waits up to 2 s for each of the others.

**Not chosen.** To wake the reads that a write overlaps would miss another client's write. If the gateway gave such a read back at once, `attach` would change gateways at each try.
