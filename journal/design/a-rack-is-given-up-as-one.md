# A rack is given up as one

**The problem.** Each server of a lost rack had its own round of probers and its own recall. The leader's patience, which one machine's
hiccup had earned, applied to all of them. So a dropout of 150 ms anywhere made the next rack's loss cost 280 ms in place of 60.
A paused rack always cost that, since each process got the wait of one that is only late.

**The rule** (`manager/lost_rack.go`). Hiccups strike machines singly, so they say nothing of three or more that are silent together.

1. At an accusation the leader pings two other machines of that rack. The first suspect has its own round at once, and the others wait.
2. If neither answers within a tick, one gateway and one partner probe each server, and the leader probes them all.
3. One recall asks when any of them last answered anybody.
4. Most probers must have missed theirs for 20 ms, and the rack must have been unheard for 50. All its verdicts then go into one entry.

Any answer, by any route, ends the matter, and so does any sign of a queue. Each suspect then has its own round. A rack has its own memory of dropouts.
It needs no new message and no level.
