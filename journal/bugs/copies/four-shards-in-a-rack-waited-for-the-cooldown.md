# Four shards in one rack waited for the cooldown

**Found by** an independent tester (a model), as a lead. A developer (a model) then showed it in the simulation.

**How it showed.** Two disks were lost, and the only spare was in the first one's rack. It took the second's shard, since a lost disk does not count. The first disk was then replaced, so that rack had four shards.
A new server in the other rack got none until the cooldown had ended. The loss of the crowded rack meanwhile would have made the archive unreadable.

**Cause.** The move that spreads a set counted as the leader's own judgement, and so had a cooldown.

**Fix.** From level 9 it has none. Each such move goes to a place that keeps the rule, and runs on while the set can be read. No leader has proposed one during a cooldown, so stored logs replay as before.

**Wrong guess.** We first thought that such a move could not flap. But it was cancelled whenever any shard was away, and an independent tester (a model) had a flapping server start it six times in a minute.

**Rejected.** Counting lost disks in their racks would leave a shard unbuilt beside a spare server.

**Tests.** `TestFourShardsInOneRackWaitForNoCooldown` and `TestASpreadOutlastsAnotherServersFlap`.
