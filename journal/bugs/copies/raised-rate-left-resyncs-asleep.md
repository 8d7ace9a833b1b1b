# A raised copy rate left the resyncs asleep

**Found by** an independent tester (a model), on real processes.

**How it showed.** Thirty seconds after `copy-rate-server` went from 1 to 200 MiB, about 166 of 200 units were still on one copy.

**Cause.** Each waiting copy had reserved its turn at the old rate.

**Fix.** Only the first in line reserves, for a tenth of a second at a time.

**Test.** `resync` `TestARaisedBudgetWakesTheCopiesThatWait`.

**Cost.** Not measured.
