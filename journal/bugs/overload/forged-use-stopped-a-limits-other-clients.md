# Forged reports of use stopped a limit's other clients

**Found by** a developer (a model), who wrote a test for this known issue.

**How it showed.** In the simulation, a reader sent 120 made-up reports of 32 MiB. A colleague's read under the same limit of 1 MiB/s then had an hour to wait.

**Cause.** Each sender paused until all that anybody had reported was paid for.

**Fix.** From level 7 a gateway adds the credential to an `attach`'s report. No sender pauses for longer than its own reports take at an equal part of the limit (`quota.shares`). The parts add up to the limit, so it still holds.
Checking reports at the gateway was not built: a forger would use all 120 gateways, and requests and reports need not take the same one.

**A wrong guess.** The first form counted a part from the report, and not from when its requests began. Three clients beside a forger got 68% of the limit, and not three quarters.

**Tests.** `TestAnAttachThatForgesItsUseStopsNobodyForLong`, `TestAForgerTakesOnlyItsShareOfALimit`, and `TestALimitHoldsForClientsWithUnequalRequests`. No forger was run on real processes.

**Cost.** A name in each report, and one pass over a limit's busy clients for each. A forger still wastes its own part, as a greedy client would use it.
