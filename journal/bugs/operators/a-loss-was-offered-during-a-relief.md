# A loss was offered during a relief

**Found by** a tester (a model), among 399,024 units on four cores.

**How it showed.** During a relief of 8,313 units, `status` offered `accept-loss` for up to 1,242 of them. They then took over by themselves.
Following the advice would have shut their clients out. In our labs of 10,000 units, nearly every `status` during the relief had the offer.

**Cause.** The offer rests on the dropped copy's report that it can take no more from the log. A copy that has all of the log can take no more either.
It said so for as long as it waited for its entry in the managers' log, which is a moment for one unit, and all the time for some among thousands.

**Fix.** A copy reports a unit only once it has found that it cannot take over: the log does not reach it, its end is in doubt, or a manager has shown a write that it lacks.
While it waits for the deputy or the managers, it reports nothing, and `status` says to wait. No time-out turns that wait into an offer.

The command's own guard is unchanged. It lets an operator accept a copy that has the whole log, which loses no write.

**Test.** `TestACopySaysThatItCannotRelieveOnlyOnceItIsShownAWriteThatItLacks`. `BenchmarkReliefOfTenThousandUnits` fails on such an offer too.
A story of one unit with slow managers passed without the fix, since no report fell into the wait, so we did not keep it.
