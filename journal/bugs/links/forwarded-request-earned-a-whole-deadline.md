# A forwarded request earned its neighbours a whole deadline

**Found by** `TestSeedsWithThreeCopies/9`, which failed 5 runs of 32 once [only copies waited longer](../operators/gateway-was-cloned-with-its-server.md) after a crash.

**How it showed.** A request with no route had no `EIO` after 20 s.

**Cause.** A request that a server holds for over 4 s shows that its unit is at work, and the rest of that time puts off the unit's deadlines. It may earn no more than its own length.
That was measured against the request's own time-out, and one that `attach` forwards has only a turn of 2 s. So a hold of 6 s gave the gateway's own clients 15 s more.
The hold was not even work: a detour that had passed for narrow during a flap was then cut, and such a route may be silent for 8 s.

**Fix.** A forwarded request earns by the usual deadline.

**Wrong guesses.** The first was that the server held writes while it waited for a quorum. It could, for 5 s, and that was mended too, but the seed still failed. Prints then showed that the server held no request at all.
The second was a stuck second connection.

**Test.** `TestAForwardedPiecesWaitEarnsOthersNoMoreThanItsLength`. With the fix, the seed passed 40 runs of 40.

**Cost.** None.
