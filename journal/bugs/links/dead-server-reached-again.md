# A server that was cut off for good was "reached again"

**Found by** an independent tester (a model), on real processes.

**How it showed.** With every server's port full, one was cut off for good. Its `down` verdict was lifted after 10 s, and given again 2 to 8 s later, in 3 runs of 3.

**Cause.** The verdict on a server that sends no reports is lifted if most links to it are reported up for longer than stale reports last, which was taken to be 10 s.
But a link that has had a queue can take no silence for a cut for as long as it remembers that queue, which is 20 s.

**Fix.** Such reports must now last 30 s. No data's safety rests on that time.

**Test.** A case in the classifier's `down` transcript, which fails without the fix. The tester's run then kept the verdict, 3 times of 3.

**Cost.** A server that its witnesses gave up, and that is then reached but sends no reports, stays `down` for 20 s longer. One that reports is not affected.
