# A sample within one rack hid a bad row

**Found** by the project's own simulation. `TestAWrongMTUShowsInAFleetsWholeRow` failed 1 run of 2,500: a gateway with a wrong MTU took 1.4 s to find all its 400 links cut, where 1.2 are allowed. Nearly all runs took 0.79 to 1.1 s.

**Cause.** A node visits its links in a random order, and a silent one makes it sample the next four. Changes within one rack sweep only that rack.
In the run that failed, eight visits in a row fell in the same one of three racks. So the other two racks waited two more rounds. In the next slowest, six did.

**Fix.** The order spreads each rack evenly (`alternateRacks`). Where racks are of about one size, every sample spans several.

**Test.** `TestEverySampleOfARowSpansRacks` fails without the fix.

**Cost.** One sort when the monitored nodes change. No more probes.

**Wrong guess.** That the sample went unpadded once the budget was spent. One run in thirteen has an unpadded visit at about that time, but neither of the two slowest had.
