# A needless race cost an owner its rounds

**Found by** a developer (a model), once writes had become one sync longer. `TestAnOwnersReadsDoNotWaitForTheRoundsOfItsWrites` then failed in 4 schedules of 60.

**How it showed.** Behind `attach`, a few of an owner's reads took about 30 ms in place of 1.

**Cause.** Queued writes reached 20 ms, so `attach` raced them through its spare gateway. The spare told the managers their receipts. The managers then refused the first gateway's, and its reads needed rounds again.

**Fix.** A late piece starts no race if its gateway has since answered one as large, begun at least 10 ms later, within 5 ms. That gateway's port is then not what holds it up. None of 100 schedules failed, those four included, and the stories of narrow gateways pass.

**What remains.** A race of writes that does begin still costs the owner's gateway its rounds for a moment.
