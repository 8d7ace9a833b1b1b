# A busy disk was probed as if it had stopped

**Found by** CI, and once by a developer: `TestABusyDiskSendsFewReadsToItsPartnerAtOnce` failed now and then with "1 began beside 16 others".

**Cause.** A server [reads another block while its reads stand still](../copies/one-stuck-read.md). The hang detector ticks once a second,
and asked for that read at the first tick that found reads begun and none finished since the last. On a disk that had been
idle, those reads might be a millisecond old. So a disk that was only busy got a read more. No answer was wrong.

**Fix.** The detector asks only at the second such tick, when the reads have stood still for a whole second.

**Test.** The test met the tick only by chance. With its burst begun at a random moment of the second, it failed 118 of 159 runs
without the fix, and none of 165 with it. It now runs the burst at three moments, a third of a second apart, and failed 9 of 10 runs without the fix.

**Cost.** Where the watchdog is asleep, the probe comes a second later. Not measured.

**Wrong guess.** The scrub and the check of the index were suspected first, since they had changed and also read the disk.
