# A gateway's own pause used up a first write's deadline

**Found by** the simulation's random faults, at seed 1843, as a lead. A developer (a model) then found the bug beside it, by reading and on real processes.

**The lead was not a bug.** At that seed a gateway is paused for 17.6 s, and requests that were waiting for a route get `EIO`. But the simulation's pause stops only a node's network: its timers run on, so it does spend a whole deadline without a route.
With `SIGSTOP` the same write succeeded within 20 ms of `SIGCONT`, at a gateway and at an `attach`, before any change. Requests that wait for a route have long had 3 s more after a pause (`TestDeadlineIsNotSpentByTheGatewaysOwnPause`).
The reduced test, which was expected to fail, could never have passed, and is gone. `TestSeeds` still fails at that seed, which is not among its default ones. Its check was left alone, since it is right for real processes.

**How the bug showed.** A client's first write waited 1.5 s for the managers. Its gateway, or its `attach`, was then stopped for 17 s, while the managers came back. The write got `EIO` as the process ran again. After a stop of 2 s it succeeded.

**Cause.** Only the dispatcher noticed its own pauses. A write that waits for its writer's claim has yet to reach the dispatcher.

**Fix.** The dispatcher's rule is now a type, `ownPauses`, and a claim uses it too. The claim is asked again, as it already was when a later write outlived the first.

**Wrong guesses.** That `status` was at fault: it leaves out a gateway that is down. Then, that no deadline allowed for a pause: the reduced test had not been run on real processes.

**Test.** `gateway` `TestAClaimsDeadlineIsNotSpentByTheGatewaysOwnPause` fails without the fix. On real processes the write now succeeds within 40 ms, at a gateway and at an `attach`.

**Cost.** A claim that waits wakes every 0.4 s. After a pause, its `EIO` can come 3 s later. Speed was not measured.
