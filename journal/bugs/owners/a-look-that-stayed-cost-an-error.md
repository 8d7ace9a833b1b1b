# A look that stayed, or more than eight, cost a silent sharer EIO

**Found by** developers (models), as what [earlier fixes](two-overlapping-looks-cost-an-error.md) left.

**How it showed.** A write waited in a silent `attach`, and others of its credential only opened the volume. The write got `EIO`.

**Cause.** The log did not see a twin's first write, and kept only eight arrivals.

**Fix.** From level 7 a twin that opens beside another asks the log before its first write. Until then others go on, and that write fences them again. The list sheds only writers that are fenced.

**Tests.** `TestAWriteToASharedVolumeOutwaitsALookThatStays` and `TestAWriteToASharedVolumeOutwaitsManyLooksAtOnce` fail without it. `TestATwinsFirstWriteFencesTheAttachThatOutwaitedIt` and `TestARestoreHidesNoTwinsFirstWrite` guard the other side.
The first holds on real processes, also with a twin of c42e6f0d.

**Cost.** One entry in the log for such a first write. A twin that renews, or goes on from a lost connection, counts as a writer.
