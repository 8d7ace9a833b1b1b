# Four shards in one rack waited for the cooldown

**Found by** an independent tester (a model), as a lead. A developer (a model) then showed it in the simulation.

**How it showed.** Two disks were lost, and the only spare was in the first one's rack. It took the second's shard, since a lost disk does not count. The first disk was then replaced, so that rack had four shards.
A new server in the other rack got none until the cooldown had ended. The loss of the crowded rack meanwhile would have made the archive unreadable.

**Cause.** The move that spreads a set counted as the leader's own judgement, and so had a cooldown.

**Fix.** From level 9 it has none. It cannot flap, since each such move goes to a place that keeps the rule. No leader has proposed one during a cooldown, so stored logs replay as before.

**Rejected.** Counting lost disks in their racks would leave a shard unbuilt beside a spare server.

**Test.** `TestFourShardsInOneRackWaitForNoCooldown`.
