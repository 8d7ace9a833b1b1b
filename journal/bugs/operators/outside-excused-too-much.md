# The outside check excused too much

A model found both, by reading the tests' history. No product code changed, so there is no cost in use.

A scenario that was aimed at a documented limit passed with any fault, such as a stale read. Now its limit lists a phrase from each fault that it explains, and any other is a `FAULT`.
`TestALimitExcusesOnlyItsOwnFaults` checks that.

`slow-server` only noted the verdict, since a busy machine might blame nobody. It now demands, within 30 s, that the first verdict is `slow` and names the throttled server alone.
That is stricter than its first form, which gave up if no verdict came. Ten runs of ten on three busy cores gave that verdict.
