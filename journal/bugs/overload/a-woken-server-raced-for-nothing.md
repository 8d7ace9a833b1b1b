# A server that woke ran a race for nothing

**Found by** CI's fixed schedule, in `TestAHiccupOnASoundLinkHasNoPortTested`. It then failed 4 of 24 fresh schedules: a hiccup of 100 ms cost 650 KB, where 256 KiB is allowed.

**The cause.** A gateway whose write is late tells both copies, and each races the other against its deputy, with bodies of 256 KiB. The paused copy read that hint as it woke, a moment before the news that it had been dropped. So it raced two sound servers.
The hint comes only if the write takes 20 ms, and the drop had nearly always been quicker. With a primary that stores a change only after its heir, it often is not.

**The fix.** The race begins with a small test of the deputy's port. After that round trip the server looks at its records again, and races only if some unit still has those rivals. None of 100 schedules fails.

**Not chosen.** A server could ignore hints after it has stood still. But one whose network stood still does not know that.
