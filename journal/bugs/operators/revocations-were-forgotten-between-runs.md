# Commands and `attach` forgot what they had heard to be revoked

**Found by** a developer (a model), as the remainder of [two](silence-vouched-for-a-revoked-manager.md) [earlier](starting-attach-believed-a-revoked-gateway.md) fixes.

**How it showed.** A folder had heard from m3 that m1 and m2 were revoked. With m3 down, its next command took their word. A workstation likewise started through a gateway that it had been refusing.

**Cause.** What a program heard lasted only as long as its process.

**Fix.** [Each witness's last list is saved](../../design/remembering-revocations.md), and counts while that witness is silent.

**Tests.** `TestAManagersWordAgainstOthersStandsWhileItIsSilent` and `TestAnAttachRemembersThatAGatewayIsRevoked`.

**What remains.** A program that has heard nothing since the revocation. The design says why.
