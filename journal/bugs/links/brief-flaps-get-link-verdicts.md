# A rack that flapped briefly got verdicts on single links

**Found by** [the model of verdicts](../../design/calm-faults.md#verdicts).

**How it showed.** `TestABrieflyFlappingRackGetsOneVerdict` cuts a rack from all gateways for 0.4 s in every 2.9 s. At 400 × 120, six seeds gave 34 to 60 `link` verdicts in place of one `ambiguous`. No data moved.

**Cause.** Only the busy links meet every outage. Each server had about six of those, and it takes eight to miss many.

**Fix.** A rack is held if many of its servers, and most, each miss two or more gateways that are otherwise well connected. The rule adds to the hold, and leaves the reckoning of blame alone.

**Result.** Three seeds give one `ambiguous` verdict each, with all 20 servers and 102 to 111 of the 120 gateways. The rest were not seen to fail.
1,500 generated patterns get the same verdicts as before, and no healthy node is fenced or evacuated. This was run in the model only.

**Cost.** A node that fails while it is held is not blamed until the hold lets it go, as in any hold.

## A slow storm

Links were also named while a storm's hold was still growing, just before their server joined it. A link now waits while its free end misses several held nodes.
The storm of `TestFlappingGivesFewChanges` then makes three changes, where it made five.

**What failed.** At first only the hold that stood was counted. `TestVerdictsHoldHoweverUnknownCellsTurnOut` then found links that were named only while some cells were unknown. Every hold that is possible now counts.
