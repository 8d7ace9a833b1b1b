# A node that had missed the replacement of every manager never found the new ones

**Found by** a developer (a model), as the remainder of [an earlier fix](replacing-the-only-manager-stranded-the-nodes.md).

**How it showed.** A gateway was cut off while three managers were replaced by a fourth. With every link healed, it heard no leader until it was given new settings.

**Cause.** A node learnt of managers only from managers.

**Fix.** From level 9, a node that has heard no leader for 10 s asks one neighbour every 10 s for its managers, and polls those that it lacks. The addresses are hints: its view changes only by a manager's own delta.

**Rejected.** A starting node borrows a neighbour's whole directory. Adding the managers to that would have every node fetch every address throughout each outage of the managers.

**Cost.** One small call from each node every 10 s, while there is no leader.

**Test.** `TestANodeThatMissedTheReplacementOfEveryManagerFindsTheNewOnes`. A node that restarts still needs one current manager in its settings.
