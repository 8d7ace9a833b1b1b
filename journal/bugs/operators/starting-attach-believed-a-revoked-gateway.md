# A starting `attach` believed a revoked gateway

**Found by** an independent tester (a model), by reading the journal's own remainders.

**How it showed.** In the simulation, a revoked gateway that answered as if it heard a leader was asked to let `attach`'s first client in.

**Cause.** `attach` asked its spare for revocations only a second after it had started. It also kept just the list with the greatest extent, so a made-up list could both revoke the honest gateways and mask theirs.

**Fix.** The start asks gateways in turn until two that hear a leader have answered, and only then applies their lists. If there are any, it looks the volume up again. Lists are merged, and one gateway's extent no longer keeps another from sending its own.

**What was chosen against.** A signed list, kept on disk. `attach` would learn the signing key from a gateway, an old list is validly signed too, and the package's folder is emptied at each boot. To demand a second gateway would stop every start while only one runs.

**Test.** `sim` `TestAStartingAttachUsesNoRevokedGateway`.

**Cost.** A start takes a second longer while only one of several gateways answers.

**What remains.** In that case a liar is still believed until another answers: `TestAnAttachThatReachesOnlyARevokedGatewayDoesNotUseIt`. One that accuses the others gets no data, but stops the start.

**A failed attempt.** A trial build waited for its second gateway without end. It used no liar, but nor did it start through one honest gateway, which gives the same answers (`TestAnAttachStartsThroughTheOneGatewayThatItReaches`).
A proof from the leader, signed over a number of the `attach`'s choosing, would part the two. It was not built: a gateway of level 6 has none to give, so a liar need only claim that level. Commands [do wait](silence-vouched-for-a-revoked-manager.md), since a leader needs most managers anyway.
