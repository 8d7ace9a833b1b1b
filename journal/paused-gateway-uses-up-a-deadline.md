# A gateway's own pause uses up a request's deadline

**Open.** **Found by** the simulation's random faults, at seed 1843. A developer (a model) reduced it. It was not run on real processes.

**How it showed.** The seed's check said that `status` counted no unit as unavailable while two clients waited for an `EIO`. Their gateway had been cut off for 1.5 s, and was then paused for 17.6 s.
As it ran again, the requests that had been waiting got `EIO`, though their units were being served. Later requests succeeded.

**A wrong guess.** `status` was not at fault: it leaves out a gateway that is down.

**Cause.** The deadline runs on the clock, so it also runs while the gateway does not.

**Why it is open.** It was found too late to change every request's deadline and have that tested. No fix was built.

**Test.** `sim` `TestAGatewaysOwnPauseUsesUpNoDeadline` is expected to fail, and showed the bug 20 times of 20. `TestSeeds` still fails at that seed, which is not among its default ones.

**Cost.** No fix, so no cost.
