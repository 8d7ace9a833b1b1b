# A rack that flaps briefly gets verdicts on single links

Still open. [The model of verdicts](calm-faults.md#verdicts) found it. Each outage is seen on only some of the idle links, so the block is never seen whole. No data moves.

`TestABrieflyFlappingRackGetsOneVerdict` cuts a rack from all gateways for 0.4 s in every 2.9 s, and is expected to fail. At 400 × 120, six seeds gave 34 to 60 `link` verdicts in place of one `ambiguous`.
At 160 × 48 all six were right. No fix was tried.
