# A mistyped serial number was reported as revoked

`credential revoke` with one wrong digit said "Revoked", and the credential that was meant went on working. The log cannot tell: it does not know what the authority has issued.

Telling the managers at each issue was turned down, since credentials are issued before any manager runs, and in outages. A check digit would not cover those already issued.
So the issuing folder appends each number to `credentials/issued.txt`, and `renew` also lists the one that it replaces. A number that is not there, nor in a credential's file, nor already revoked, gets the question that an unknown name does.

**Test.** `TestAMistypedSerialIsNotReportedAsRevoked`. **Cost.** A number from another folder, or that an earlier release replaced, needs `--yes`. The API asks nothing.
