# Two overlapping looks cost a silent sharer EIO

**Found by** an independent tester (a model), on real processes.

**How it showed.** A write waited in a stopped `attach` of a shared volume. Two others of its credential opened the volume, and then both left, with no write. The write got `EIO`.

**Cause.** The log kept [one arrival](fenced-sharers-could-not-repeat-a-write.md), and the generation before it. The second look's end went back to the first's, which counted as a writer.

**Fix.** At level 7 it keeps an identity's last eight open arrivals. One that leaves idle is dropped. One that has written, or is pushed out of the list, counts for good.

**Tests.** `TestAWriteToASharedVolumeOutwaitsTwoLooksThatOverlap` fails without the fix. `TestNoNumberOfLooksHidesATwinThatMayHaveWritten` guards the other side, and passed before too.

**Cost.** Up to eight small records for each such identity. Over eight looks at once still cost the error.
