# A sweep's probe was lost behind a visit

`TestLargePacketsLostOnTheWayBackShowAtTheOtherEnd` failed about once in 800 runs.

**Cause.** A connection has one ping at a time, and a probe that was wanted while one was out was dropped. But a routine visit usually has no padding,
so it cannot find a link that loses only large packets. All four traced failures had a visit leave under 0.3 ms before the sweep.

**Fix.** Such a probe now follows the visit's pong. `TestASweepThatMeetsAVisitStillFindsThatLargePacketsAreLost` failed 20 runs of 20 before, and passed 100.
