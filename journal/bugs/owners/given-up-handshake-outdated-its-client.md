# A handshake that was given up outdated its client

**Found by** an independent tester (a model), by reading [the fix for shared volumes](given-up-handshake-kept-its-place.md), and then on real processes.

**How it showed.** Two managers were paused, and handshakes timed out. Their gateway later restarted, and another client wrote. 39 of 68 clients that had never had an export were then outdated, and could only read.

**Cause.** The registration committed late, and nobody told the log of that connection's end. Once its gateway had restarted, it counted as a lost connection, with a cache.

**Fix.** The rule for shared volumes now covers every plain connection. It is the same word that the log gets when a client gives up a handshake whose registration was answered.

**Test.** `sim` `TestAHandshakeThatWasGivenUpDoesNotOutdateItsClient`. `TestAHandshakeThatWasGivenUpClearsNoEarlierConnection` guards the other side.

**Cost.** One more entry in the log for each such handshake. If the gateway restarts before the log has that entry, the client still counts as having a cache, which is the safe side.

**Left open then.** A second tester (a model) could clear no client that had a cache, and found two older cases on the safe side. No fix was tried for either.

- `/own` on `attach`'s socket registers as a guest, which the rule skips. `sim` `TestAGuestsHandshakeThatWasGivenUpDoesNotOutdateIt` showed that, and a later fix made it pass.
- A claim that times out in the handshake may have taken effect, so its client counts as lost. That is meant, since the claim may have replaced the record of an earlier connection. It has no test of its own.
