# Long trims outgrew a connection's memory

**Found by** an independent tester (a model), on real processes.

**How it showed.** With the servers paused, 16,000 trims of 1,024 units each took the gateway from 26 to over 440 MiB, and rising. A connection may have 64.

**Cause.** A trim was charged 1 KiB, but cut at once into a piece for each unit.

**Fix.** An export states its unit size, and the front end charges 1 KiB for each unit that a zeroing touches, and for the zeros at unaligned ends.
One of over 4,096 units is served in parts, as `NO_HOLE` is.

**Test.** `TestALongTrimIsChargedForEachStretch`. On real processes the same load reaches 109 MiB, the collector's slack included.

**Cost.** A connection has trims of at most 65,536 units under way. The rest are read as those end.

**Not built.** Cutting lazily in the gateway would have numbered a trim's later pieces after writes that came later.
