# Of three sides, the only one that wrote was not offered

**Found by** an independent tester (a model), on real processes. [The rule that records a side](one-side-is-recorded-for-each-volume.md) had caused it, and had listed it as a cost.

**How it showed.** Three restores each gave up the others' servers, and only a lower side wrote a volume. After a joint restore `status` printed no command, and named an idle side's server.

**Cause.** The restore could not tell the lower sides' disks apart.

**Fix.** It [now knows](recorded-side-offered-its-stale-copy.md) which restore each disk last ran under. Of the sides that wrote, it chooses the one with the highest epochs, as it does of two.

**Test.** `placement` `TestTheOnlyOneOfThreeSidesThatWroteIsOffered` fails without the fix.

**Cost.** None.
