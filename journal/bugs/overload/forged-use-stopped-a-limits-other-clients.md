# Forged reports of use stopped a limit's other clients

**Found by** a developer (a model), who wrote a test for this known issue.

**How it showed.** In the simulation, a reader sent 120 made-up reports of 32 MiB. A colleague's read under the same limit of 1 MiB/s then had an hour to wait.

**Cause.** Each sender paused until all that anybody had reported was paid for.

**Fix.** From level 7 a gateway adds the credential to an `attach`'s report. No sender pauses for longer than its own reports take at half an equal part of the limit (`quota.shares`). Honest senders of like requests never wait that long anyway.
Checking reports at the gateway was not built: a forger would use all 120 gateways, and requests and reports need not take the same one.

**Wrong guesses.** With all plain clients as one, an `attach` beside two gateways got 150 of 300 requests a second. So each gateway has a part.
Whole equal parts left nothing to pay off a first burst: clients made 227 requests a second under a limit of 200.

**Tests.** `TestAnAttachThatForgesItsUseStopsNobodyForLong`, `TestAForgerLeavesOthersTheirPartOfALimit`, and `TestALimitHoldsForClientsWithUnequalRequests`. No forger was run on real processes.

**Cost.** A name in each report, and one pass over a limit's busy clients for each. A forger can still slow the others to half of what a greedy client would leave them.
