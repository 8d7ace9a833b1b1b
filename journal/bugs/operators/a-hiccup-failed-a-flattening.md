# A hiccup failed a flattening

**Found by** CI, in `TestAVolumeIsClonedFlattenedAndRolledBack`, on cores that were about twice oversubscribed.

**How it showed.** `volume flatten` on a healthy cluster said that part of what it had copied was on one copy.

**Cause.** The flattening's own writes met a server that was waiting for a core. Its copy was dropped, and had caught up 15 ms later.
The command looked in between, and took that moment for the answer. The longer the flattening, the likelier that was.

**Fix.** The last step of the command outwaits a stale or silent copy, until its call is 10 s old.
A copy can also be dropped between the leader's check and its entry, and the log kept that refusal as the request's outcome.
From level 9 the entry has `MayRetry`, which leaves the request open, as `ErrPlacedTooEarly` does.

**Tests.** `TestFlatteningOutwaitsACopyThatAHiccupHasHadDropped`, `TestAFlatteningThatMeetsADropCanBeProposedAgain`.

**Cost.** Beside a dead server the refusal comes after 10 s, and not at once.

**What was passed over.** One entry without the request's ID could free the parent, and a second could record the outcome.
But the command would then wait for the servers to save the second entry, which changes nothing, and not the first.
