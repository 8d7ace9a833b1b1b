# A sound backup in an archive class was called damaged

**Found by** an independent tester (a model), on real processes and a mock of S3.

**How it showed.** A lifecycle rule archived a backup's objects. `list` and `verify` called the backup damaged, `verify` advised a full backup, and `prune` offered `backup delete`.

**Cause.** [One state stood for two things](one-rotten-record-blocked-all.md): an object that is known to be wrong, and one that the place does not serve. Some S3 servers answer for rot as for a passing fault, so the two had been given one treatment. That was safe for what the code does, but not for what it advises.

**Fix.** A backup is `damaged` only on evidence: an object is missing, has wrong contents, or gives `EIO`. Every other failure makes it `unreadable`. The sweep and the choice of the latest treat both states alike, but only damage leads to advice to delete. `prune` passes over an unreadable backup even if that is old enough to go. `backup delete` still takes it by ID, which is the way out if the server hides rot.

**Rejected.** A list of S3 codes that mean "not damaged" would call the next unknown code damage. The codes choose only the advice.

**Left.** A soft NFS mount gives `EIO` for a time-out, which cannot be told from a bad sector.

**Also.** S3 answers concurrent conditional writes with 409 `ConditionalRequestConflict`, and asks for a retry. The library makes none, so the backup failed. `PutNew` now asks up to six more times.

**Tests.** `TestAnUnreadableObjectIsNoDamage`, `TestDamageShowsBesideAnUnreadableObject`, `TestARefusalToServeNamesItsCause` and `TestAConditionalWriteThatMeetsAnotherIsRepeated`.
