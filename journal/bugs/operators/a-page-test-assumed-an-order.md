# A test of the page assumed an order

**Found by** CI, in two runs of four.

**How it showed.** `TestThePageFollowsAVolumeThroughItsTroubles` waited in vain for a dead server to be the first row of a volume's servers.

**Cause.** The test was wrong. The page lists the troubled servers first, in the order of the nodes, and a deputy is among them. Which of the two comes first depends on the lab's placement.

**Fix.** The test requires that the dead server's own row says `down`, and comes before that of the healthy copy.

**What failed.** The first time, the test also named an outdated column. Only that was mended, and the test then passed twice by chance.
