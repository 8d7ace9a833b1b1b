# The API revoked the credential in use

**Found by** an independent tester (a model), on real processes.

**How it showed.** The only operator was locked out.

**Cause.** The guard was in the command line.

**Fix.** It has moved to the service, which now [has the credential](revoked-operator-at-a-follower.md).

**Test.** `sim` `TestTheAPIDoesNotRevokeTheCredentialInUse`.

**Cost.** None.
