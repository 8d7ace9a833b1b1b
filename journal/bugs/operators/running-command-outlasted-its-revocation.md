# A running command outlasted its operator's revocation

**Found by** an independent tester (a model), by reading the journal's own remainders.

**How it showed.** In a test, a command that waited before it proposed acted after `revoke` had succeeded.

**Cause.** The credential was checked once, as the call began.

**Fix.** Each call is listed before that check. A revocation stops the listed calls that it covers, and succeeds only once they have ended.

**What failed.** Cancelling was not enough: a proposal with a cancelled context still entered the log. So the credential is checked again just before.

**Test.** `admin` `TestARevocationEndsItsHoldersRunningCommand`.

**Cost.** None that shows. What a command had already put in the log, such as a drain, goes on.
