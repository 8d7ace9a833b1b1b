# The recorded side offered its stale copy

**Found by** an independent tester (a model), by reading [the rule that records a side](one-side-is-recorded-for-each-volume.md), and then on real processes. That rule had caused it.

**How it showed.** After opposite restores, one side wrote on while its second server was stopped. A third restore gave up its first server, and a fourth had that disk again.
`status` still offered the second server's copies, which lacked acknowledged writes. The newer copies were set aside.

**Cause.** The record had only names, and a later restore copied them. It could not tell which side a returning disk was of.

**Fix.** The record also has the offered copy's head, and the side's last restore. A disk that last ran under that restore is of that side, so a later restore ranks its copy by the head (`offerReturned`).

**What failed.** The first version read each disk's restore from its own catalog. Its test in `placement` passed, but real processes still failed: the leader empties those catalogs before it commits.
The merged catalog now has the epochs (`RanUnder`), and a second test goes through the managers.

**Test.** `placement` `TestANewerCopyOfTheChosenSideIsOfferedWhenItReturns` and `sim` `TestStatusOffersTheChosenSidesNewerCopyWhenItReturns` fail without the fix. Real processes gave the early writes before, and now give the late ones.

**Cost.** A head and an epoch in the record of a unit that waits with a side, and an epoch for each server in a restore's entry. A unit that has no side recorded is not ranked again.
