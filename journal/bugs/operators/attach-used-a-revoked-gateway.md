# `attach` went on sending its data to a revoked gateway

**Found by** an independent tester (a model), on real processes.

**How it showed.** 10 s after the gateway's revocation, it was handed the next write.

**Cause.** `attach` never heard of revocations, and a revoked gateway does not hear of its own.

**Fix.** Gateways' answers bring any newer list of revocations, and `attach` asks its spare for that every second. It then hangs up on a revoked gateway, and refuses it.

**Test.** `sim` `TestAttachLeavesARevokedGatewayAtOnce`.

**Cost.** One more small call a second from each `attach`; not measured.

**What remains.** The list is not kept on disk, or signed. A starting `attach` needs the leader's word, which an honest revoked gateway cannot give. One that lies is believed until the spare answers, and could revoke the others in that `attach`'s eyes. So the manual says to take it out of `cluster.toml`.
