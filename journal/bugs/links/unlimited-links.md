# One credential could hold any number of links

**Found by** an independent tester (a model), by reading. It needs a client of one's own, so it was shown only in the simulation.

**How it showed.** 4,200 links of one name stayed open at a gateway.

**Cause.** Only unfinished handshakes were counted.

**Fix.** A node keeps at most 4,096 accepted links for each name, or a sixteenth of its limit on open files, and closes that name's oldest.

**Test.** `link` `TestOneCredentialHoldsOnlySoManyLinks`.

**Cost.** Workstations that share one credential share that bound.

**What remains.** Open NBD connections have no such bound.
