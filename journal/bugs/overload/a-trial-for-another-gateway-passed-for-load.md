# A trial for another gateway passed for the clients' load

**Found by** a developer (a model), who ran the simulation's tests over and over.

**How it showed.** `TestAGatewayIsNotSlowForOneServersNarrowPort` named a sound gateway `slow` in 2 runs of 160.

**Cause.** A gateway watches its port's rate, and then tries to treble it. In both traces its watch fell on the bursts that it was sending at another gateway's request.
So it asked more of the next, whose bursts were larger still, and the rate to beat rose from 15 MiB/s to 50. With a round trip of 100 ms, bursts to three servers reached 53 MiB/s, and its own, to two, only 40.

**Fix.** A watch that meets such a trial shows nothing. The next late request begins another.

**Tests.** That one then passed 360 runs of 360, in a build that also had [shorter trials](needless-tests-beside-a-narrow-gateway.md). `TestAWatchThatMeetsATrialForAnotherGatewayShowsNothing` fails without the fix.
The fault was not staged on real processes.

**Cost.** A true verdict waits for the trial, which lasts at most a second, and for one more watch.

**Wrong guesses.** We first blamed one unlucky burst, and wrote a second measurement. The traces had none: the deciding burst took 200.6 to 200.7 ms both times.
We then feared that clients' load alone would raise the bar as far. A story with such readers passed 16 runs of 16 unfixed, since at that distance they got under 6 MiB/s. Both changes were dropped.

**What is left.** A gateway that is asked to try its port says "narrow" if one of its three servers is. That can put off another's true verdict.
