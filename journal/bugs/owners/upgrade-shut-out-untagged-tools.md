# An upgrade shut out tools with no tag

**Found by** an independent tester (a model), on real processes.

**How it showed.** Under the last release a reader was killed, and another machine wrote. After the upgrade that machine's `qemu-io` could only read. The changelog had no step for it.

**Cause.** The reader's address was outdated, and [such an address shuts out every client that has only an address](untagged-clients-were-taken-for-one.md). The old release lacked that rule.

**Fix.** The changelog has the step, and no code changed. The log cannot tell a killed reader from one that sleeps with its cache and wakes at another address, so forgetting those entries could lose a write.

**Test.** `placement` `TestAnAddressThatAnEarlierReleaseOutdatedIsListedAndCanBeReadmitted` shows the refusal and the step. The tester's script passes only with the step added.

**Cost.** One `volume readmit` for each such address.
