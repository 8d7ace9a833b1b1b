# An idle server with a hung disk failed reads once its partner was dead

**Found by** the developer (a model) of [the fix that causes it](idle-hung-disk-went-on-alone.md), as its cost. Another developer (a model) showed it on real processes.

**How it showed.** The managers were paused, and an idle server's file system was frozen. After 16 s its partner was killed, and the managers ran again. Reads got `EIO` until the thaw, and were served at once after it.
It was the same for a primary and for a secondary. 54d7575 served those reads, and so did a build that ignores the probe.
With working managers the partner had the hung copy dropped as soon as the hang was known, so that copy was stale before the partner died.

**Cause.** A read needed the other copy's word, or an approval to go on alone. A copy whose probe hangs does not ask for one.

**What failed.** Asking all the same once the log has the partner down. The reads were then served, but `TestAnIdleServerWithAHungDiskDoesNotBecomeTheOnlyCopy` failed in both roles: a partner that is only cut off is down too.
When that one returns it is stale, and no write is served until the hung disk recovers. Nothing tells the two cases apart in time, so we kept the rule under which either server's recovery is enough.
The old bug was worse: it needed only a moment's cut, and left a unit's only current copy on a disk that had hung.

**Fix.** [Hedged reads](../../design/hedged-reads.md) need no approval, and so ended it, within their own limits.

**Test.** `TestAnIdleServerWithAHungDiskServesReadsOnceItsPartnerIsDead`, for both roles.
