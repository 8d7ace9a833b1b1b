# Commands believed a revoked manager

**Found by** an independent tester (a model), on real processes.

**How it showed.** A manager was removed and revoked, and then started as a cluster of one. `credential revoke` printed "Revoked", and the real cluster never heard of it.

**Cause.** The client took any certificate with the manager's role. Sending the cluster's ID with each call had since mended this for an honest manager with another ID, but not for a file with no ID, or a manager that lies.

**Fix.** A connection is vetted before any call is sent on it. The client looks in its folder's record of revocations, which now has serial numbers too. It also asks the other managers that it lists, until most have no objection. One word against a manager is enough.

**What was chosen against.** Demanding a majority's word: `status` and `managers release` must work when most are down. Checking the certificate's name against the file's entry: the revoked manager has the right name.

**Test.** `cmd` `TestACommandBelievesNoManagerThatItsFolderHasRevoked` and `TestACommandGoesToNoManagerThatTheOthersHaveRevoked`.

**Cost.** A command connects to every manager, and waits up to a second if the others hang.

**What remained.** In another folder, a liar was [believed if no honest manager answered](silence-vouched-for-a-revoked-manager.md) in that second. It can still stop commands by accusing the others.
