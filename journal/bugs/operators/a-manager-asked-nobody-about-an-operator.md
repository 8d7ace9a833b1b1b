# A manager that had missed a revocation asked nobody

**Found by** a developer (a model), as the remainder of [an earlier fix](revoked-operator-at-a-follower.md).

**How it showed.** A follower's disk hung, and an operator was revoked. The follower took that operator's `managers release`, and once the leader was gone it answered questions too. Another manager in reach knew better.

**Cause.** A call that needs no leader was judged by the local log alone.

**Fix.** From level 9, such a call is first put to the other managers, and one word against the caller is enough.

**Cost.** One round among the managers for each stale answer. A manager that has been silent for 0.5 s is not asked, so only the first moment of an outage adds that wait.

**Test.** `TestAManagerThatIsBehindAsksTheOthersAboutAnOperator`.

**What remains.** A manager that reaches none that knows: `TestAManagerThatIsCutOffAnswersNoRevokedOperator`. Servers and gateways know too, but their word would let one stolen server lock every operator out during an outage.
