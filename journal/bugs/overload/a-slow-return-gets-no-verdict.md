# A slow return through the log gets no verdict

**Found by** CI's check from outside. In `slow-server`, a server's port was narrowed to 1 MiB/s, and 30 s later it had no verdict. Clients were served throughout. Eight more runs each had a verdict.

**The cause.** Both of that server's copies were dropped within 150 ms, before it had doubted its link. A server with no current copy used to find itself slow as a learner, since its primary told it that writers wait, and the refill kept its port full. A copy that takes the log is no learner, and asks for one page at a time.

**What failed.** Without a change, a simulation had no verdict in 8 of 8 schedules.

| attempt | schedules with no verdict |
| --- | --- |
| The primary casts doubt when the copy has not gained for 300 ms | 27 of 36 |
| It does so once the return has lasted 300 ms (0da80805, reverted) | 26 of 36 |

The server then checks its link three times a second, and finds nothing. A check needs late echoes at every look, and we believe that the port's queue empties after each page.

**Fix.** A server that has kept running doubts its link when a page crawls. The echoes of that check carry 32 KiB each way, and so make the queue that they look for. One quick echo still clears the link, so a deputy's narrow port is not held against the copy's. A page's own time only raises the doubt, since it cannot tell the two ports apart.
At first the primary raised it, as in the second attempt. That [blamed sound ports](a-return-had-its-server-evacuated.md), since a unit that waits its turn gains nothing either.

**Tests.** `TestAServerThatTakesALogThroughANarrowPortIsNamedSlow`, and `slow-server`, which no longer excuses this.
