# Two stalled servers were never rebuilt

**Found by** a model that reviewed the design, on paper: the rule was [already written down](../../design/stalled-copies.md). An independent tester (a model) then showed it on real processes, once.

**How it showed.** Servers whose stale copies make no progress counted towards the brake, which allows one server of six.
So with two, neither was rebuilt, and their units stayed on one copy.

**Fix.** The brake is meant for a shared cause, and cannot tell two separate ones from that. But these units are on one copy, so waiting for good is the worse guess.
Where only the number of stalled servers brakes them, they take turns: one starts moves for `rebuild-after`, or until it has none left. Dead and blamed servers, and an ambiguous verdict, still hold them all.

**Test.** `TestTwoStalledServersAreRebuilt`. The transcript `stalled` had recorded the old behaviour. It now shows the turns, and that dead servers still brake a stalled one.

**Cost.** If one cause stalls a whole rack's resyncs for 5 minutes without a verdict, that rack's stale copies are rebuilt elsewhere, a server at a time, within the caps on moves.

**What failed.** With turns alone, each stalled server was chosen as the target of the other's rebuilds, which stalled too. New copies now go to a stalled server only as a last resort.
