# Revoking a renewed attach's old serial gave an error

**Found by** an independent tester (a model), on real processes.

**How it showed.** An `attach` took up a renewal while its gateway was away for 20 s. Later the old serial was revoked, and the next write to a shared volume got `EIO`. No release had this bug: it came with the fencing of revoked writers.

**Cause.** The `attach` tried for 10 s to tell the log of its new certificate, and never again.

**Fix.** As for [a change of address](../owners/attach-judged-by-its-former-address.md).

**Test.** `sim` `TestTheLogLearnsOfARenewalThatCameDuringAnOutage`, which fails without the fix.

**Cost.** None beyond that fix's.
