# A writer that had lost its access wrote over the listed one

**Found by** an independent tester (a model), on real processes.

**How it showed.** g1 was cut off while `volume access --remove --force` succeeded. The removed client's next write waited there, landed when the cut healed, and replaced a listed writer's data. A revocation could go the same way.

**Cause.** Only gateways checked access, each by its own record, and the commands gave up on silent gateways without a word.

**Fix.** The log keeps each writer's certificate and address. A change of lists or a revocation fences the writers that it excludes, and the log refuses their registrations and claims (`placement/shutout.go`). Both commands name the nodes that have not heard.
`attach` reconnects when it takes up a renewed certificate and tells the log, so that revoking the old one fences nothing.

**Test.** `sim` `TestAWriterThatLostItsAccessIsFencedThoughItsGatewayMissedIt`, `TestARevokedWriterIsFencedThoughItsGatewayMissedIt` and `TestAChangeOfAccessFencesNobodyElse`; `e2e` `TestRevokingARenewedAttachsOldCredentialFencesNothing`.

**Cost.** Each writer's record grows by its certificate's name and serial and its address, in the log's format 5. A revocation now waits for servers too, for up to 5 s.

**What remains.** A connected client that was shut out can read for as long as neither its gateway nor the server has heard. Such servers take its writes too. The commands name those nodes. `TestKnownIssueARemovedReaderReadsOnWhileCutOffFromTheManagers` shows it.

**Why that stays.** In that test the gateway and both copies are cut off together. They get the same messages whether or not the list is changed, so they must act alike in both cases.
If it is not changed, they must go on serving, since I/O is promised without the managers. So they serve in both. Only a lease would end that, and it would stop every volume whenever the managers are away.
That argument does not cover a gateway that is cut off alone, which was [mended later](removed-reader-read-later-writes.md).
