# Units went on with no deputy, though one was fit

**Found by** a design review and an independent tester (both models).

**How it showed.** A server chose a deputy whose disk was declared lost, the log refused it, and a write went to one disk. It also chose servers in maintenance.
And with 30,000 units on busy cores, 8 to 25% of those that lost a copy had no deputy for the whole absence.

**Cause.** Servers were not told of a declaration, and did not look at maintenance. The leader took a deputy out of every claim if it missed one ping.

**Fix.** Deltas say whom the log would refuse, and a server in maintenance is the last choice. A unit that no client waits for [asks again](../../design/relief-at-size.md#units-that-get-no-deputy).

**Tests:** `TestAServerThatIsAboutToGoIsNotChosenAsADeputy` and `TestIdleUnitsAskAgainForADeputyThatWasLate`. The second at first passed without the fix, since its units all fitted into one request, which met the deputy awake.

**Later,** a unit that a client waits for was made to ask again too, for the first 400 ms of asking. A deputy's hiccup then costs that client as much, and no longer puts a whole absence on one disk. Each request chooses afresh, so a deputy that has died with the copy is replaced. `TestAUnitThatAClientWaitsForAsksAgainForADeputyThatWasLate` shows it.
