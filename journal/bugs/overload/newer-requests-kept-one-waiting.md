# Newer requests could keep one waiting for ever

**Found by** a model's review of the promises and of the tests that had been loosened.

**Cause.** The last limit on a request's wait was lifted while any other had lately been answered after 30 s. Under lasting overload that is always so, and a request that hung had no bound.

**Fix.** Only answers to requests that were sent before it, or within 105 s after it, lift the limit (`deadlines.leftBehind`). Those are finite, so the wait ends. The tail of one long queue is still served.

**Test.** The row "held while newer ones pass slowly" of `TestWhenAPieceFails`. It was not staged on real processes.

**Cost.** A request that a very unfair queue passes over for minutes gets `EIO`.

## A twin

A forwarded piece has a deadline of one turn. So a wait of 6 s earned its whole flow, and with it the gateway's own clients, a full new deadline. `TestSeedsWithThreeCopies/9` showed that in another developer's (a model's) runs.
It now earns what any other does: `TestAForwardedPiecesWaitEarnsOthersNoMoreThanItsLength`.
