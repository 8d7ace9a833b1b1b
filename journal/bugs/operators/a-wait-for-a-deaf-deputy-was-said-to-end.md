# A wait for a deaf deputy was said to end by itself

**Found by** the model that wrote the advice on deputies, which left a failing test.

**How it showed.** A deputy can send but not receive. A restarted primary waits for it, and `status` says "this ends by itself". Likewise it said to wait while a returned copy took that deputy's log.

**Cause.** The leader takes two servers to be in touch unless one reports that it has no route to the other. A server reported routes only to those with which it shares a copy, which a deputy need not be.

**Fix.** A server also watches, and reports on, every server for which one of its copies waits.
Counting each deputy as a partner would have been simpler, but each hiccup would then have changed which links two servers probe.

**Tests.** `TestAWaitForADeafDeputyIsNotSaidToEndByItself` and `TestNobodyIsToldToWaitForAReliefFromADeafDeputy`.
