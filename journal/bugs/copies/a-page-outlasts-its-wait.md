# A page outlasts its wait

**Found by** a sweep of fresh schedules, in which `TestTheFirstStatusHasTheTimeLeftOfACrawlingResync` failed in 15%.

**How it showed.** Behind a port of 256 KiB/s or less, a copy took minutes over its deputy's log, or never ended. A copy whose deputy could not read the log for 5 s took a refill, and could then no longer take over.

**Cause.** Two timers decided that a log was of no use. A call for a page was given up after 5 s, and asked for again behind the bytes of the first.

**What failed.**

| attempt | result |
| --- | --- |
| Wait on while the link has a queue | 5 of 60 schedules still failed, where 9 had. |
| Wait up to a minute while the deputy is heard (0ddbc4ac, reverted) | 9 of 100 failed, and the relief at 128 KiB/s took two minutes. Pings wait behind the page, so the deputy seems silent. |

**Fix.** Both timers are gone. A link sends a call again by itself, and a call is cancelled only when its copy no longer wants the answer. A copy whose log can never be read gains nothing, so the managers rebuild it elsewhere, and it stays whole until then.

**What else it took.** With no time-out, three pages at 128 KiB/s still took 27, 14 and over 12 s, where each should take 8. The server had been found slow, and its own bursts to disprove that shared the port. They now wait for reliefs, for up to a minute.

**Tests:** `TestACopyTakesItsDeputysLogOverAVeryNarrowLink`, `TestACopyRelievesAfterItsDeputyCouldNotReadTheLogForLong` and `TestACopyWhoseLogCanNeverBeReadIsReplaced`. The crawling resync passes 40 of 40 schedules.
