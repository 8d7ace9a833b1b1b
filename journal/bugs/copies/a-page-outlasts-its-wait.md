# A page of a deputy's log outlasts its wait

**This is open.**

**Found by** a sweep of the whole suite with a fresh schedule, 4242, in which it was the only failure. `TestTheFirstStatusHasTheTimeLeftOfACrawlingResync/six_servers` then failed 9 of 60 schedules: `status` said that 95 to 315 s were left, where the link needed 30 to 60.

**The cause.** The estimate was right, and the copy slow. A returning copy now takes the log in pages of a MiB, and gives a call up after 5 s with no page. At 256 KiB/s a page takes 4.1 s, and longer beside other traffic. It is then thrown away and asked for again, behind what is left of itself. At 128 KiB/s a relief of 3 MiB had not ended after 90 s.

**What failed.**

| attempt | result |
| --- | --- |
| Wait on while the link has a queue | 5 of the same 60 schedules still failed. |
| Wait up to a minute while the deputy is heard (0ddbc4ac, reverted) | 9 of 100 failed, and the relief at 128 KiB/s took two minutes. Pings wait behind the page, so the deputy seems silent. |

**What is left to try.** A time-out now only makes the copy ask again, so the wait may not be needed at all, or could be a minute. That needs a look at the calls to a deputy that has restarted. Pages that shrink after a time-out would not help, since one change can be a MiB.

**Test.** `TestACopyTakesItsDeputysLogOverAVeryNarrowLink`, which is expected to fail. It also shows that nothing is lost once the link is mended. The first story is unchanged, and still fails under some schedules.
