# A healthy spare server was never given a lost shard

**Found by** an independent tester (a model), on real processes.

**How it showed.** A server's shard was rebuilt elsewhere, and it returned after another disk was lost. It was the only spare, and the archive stayed degraded.

**Cause.** No shard went to a server that kept a surplus one of its set, and surplus is deleted only once the set is whole. Each waited for the other.

**Fix.** While the set is not whole, such a server is the last choice.

**Test.** `TestAServerThatKeepsASurplusShardIsTheLastChoiceForALostOne`.
