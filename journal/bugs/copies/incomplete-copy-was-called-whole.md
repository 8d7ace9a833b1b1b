# `accept-loss` called an incomplete unit's copy whole

**Found by** an independent tester (a model), on real processes.

**How it showed.** An empty copy was accepted. After another restore with `--gone`, `accept-loss` said of the same copy that it "is whole, but may be old".

**Cause.** The warning went by the copy's head alone, and an accepted copy has one.

**Fix.** It also goes by the unit's record, and says that the earlier loss stands.

**Test.** `placement` `TestACopyOfAnIncompleteUnitIsNotCalledWhole`.

**Cost.** None: only the words change.
