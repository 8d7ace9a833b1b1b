# A detour's secret outlasted its certificate

**Found by** an independent tester (a model), by reading the journal's own remainders.

**How it showed.** In a test with real certificates, a server took a gateway's calls through a relay after the only certificate that it had seen of that gateway had expired.

**Cause.** A pairing had no expiry, and nor had its streams. The known issues said that it outlasted a revocation. That was wrong: revocations were already checked, and tested.

**Fix.** A node remembers when each peer's certificate expires. It ends the detours then, and refuses the pairing, so the two shake hands again.

**Test.** `link` `TestADetoursSecretEndsWithItsCertificate`, which also shows that a renewed node goes on with no failed call.

**Cost.** A look-up and a reading of the clock for each probe or detour that is opened; not measured.
