# An attach went on using a revoked gateway whose spare was revoked too

**Found by** an independent tester (a model), on real processes.

**How it showed.** Twenty seconds after both were revoked, they were handed a write, though a healthy third gateway was listed.

**Cause.** An `attach` asked only its spare about revocations, and a revoked gateway never hears of its own.

**Fix.** A gateway's answers say whether it hears a leader. While none that answers does, the `attach` asks one more of the others each second.

**Test.** `sim` `TestAttachLeavesARevokedGatewayWhoseSpareIsRevokedToo`, which fails without the fix.

**Cost.** While there is no leader, each `attach` calls one more gateway a second. Not measured.

**What remains.** Data goes to the revoked gateway for the few seconds that this takes, and a revoked gateway that lies about the leader is believed.
