# Large writes fail on evenly capped disks

**Found by** an independent tester (a model), on real processes, while looking for harm from [the fix for a stuck write](../copies/one-stuck-write.md). The build before that fix does the same.

**How it showed.** Every disk was capped at 2 to 7 MiB/s, and clients overloaded them with writes of 1 MiB. At 2 MiB/s, 14 runs of 30 gave `EIO`, and 23 dropped a healthy copy. At 8 MiB/s and above none did.

**Cause.** Sixteen large writes share the disk, so at 2 MiB/s it finishes nothing for 8 s, and then all of them. Meanwhile the primary refused every request, just as one with no partner does.
The gateway saw too few answers to take that for an overload.

**Fix.** [The refusal says how long the copies have stood still](../../design/waiting-is-not-failing.md#the-refusal-says-why), and the deadline counts from the start of that.

That left a dropped copy in 12 runs of 100. The disk that finished its bunch first gave the other up, since its patience ended at half the deadline.
A server now waits at least twice as long as its own disk has stalled in the last 10 to 20 s, up to 3 s before the deadline. If that was a second or more, it bears no witness in a trial.
Waiting the whole 12 s after any such stall, or four times its length, gave up a hung disk among slow ones too late.

**Test.** `sim` `TestLargeWritesToEvenlyCappedDisksOnlyWait` failed 56 times of 60 without it.

**Left.** A disk that finishes nothing for a whole deadline has hung, for all that anybody can tell. One of 1 MiB/s that shared itself evenly among sixteen writes would.
We did not make their number follow their time: where a sync is slow whatever its size, that would divide the disk's rate by as much.
