# A restore refused a credential that was newer than its backup

**Found by** an independent tester (a model), on real processes.

**How it showed.** A server's name was revoked and issued again, both before and after a backup. The restored managers refused the server, and `finish-restore` offered to count it as gone. No release had this bug.

**Cause.** The fix for [credentials of an earlier cluster](revoked-name-from-an-earlier-cluster.md) took every higher epoch for another cluster's. Any old list then refused a newer credential: a backup's, a catalog's, or that of a node that was behind. Only `attach` had an exception.

**Fix.** A revocation, and a credential that is issued after it, carry the cluster's ID beside the epoch. A higher epoch of the same cluster is good. The exception is gone.

**Test.** `e2e` `TestAnOldListOfRevocationsAdmitsANewerCredential`. It uses the new mark, so it cannot run on the old code. The tester's restore passes with the fix.

**Cost.** The ID replaces a flag in the log's format 5 and in catalogs. A reissued certificate's `serialNumber` attribute, and `NAME.revoked`, hold `EPOCH-CLUSTER`. A bare epoch is still read. The API's `revoke` and `revoked-names` add `mark`.
