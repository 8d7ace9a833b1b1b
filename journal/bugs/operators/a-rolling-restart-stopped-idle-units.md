# A rolling restart stopped idle units

**Found by** a tester (a model) on the programs, and a design review (a model).

**How it showed.** `maintenance off` for one rack, and `maintenance on` for the next, succeeded while 800 idle units had yet to compare their copies. About 400 then gave `EIO` while the second rack was away. `maintenance off` also ended while idle units still counted a server that had just died.

**Cause.** `status` counts a unit that compares its copies as unknown, and `maintenance off` took every unknown unit for safe. `maintenance on` never asked whether a partner's copy could serve alone.

**Fix.** `maintenance off` and `upgrade status` count those units, and those with one copy in reach. `maintenance on` waits for a partner that has not reported since its start, or whose copy waits.

**Tests.** `TestMaintenanceWaitsForAPartnerThatHasYetToCompareItsCopies` and `TestMaintenanceEndsOnlyOnceEveryUnitCouldLoseAServer`.
