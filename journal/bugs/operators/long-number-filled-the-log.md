# An invalid call put 30 MiB into the managers' log

**Found by** an independent tester (a model), on real processes. An [earlier fix](repeat-acted-after-a-404.md) brought it in, and it was never released.

**How it showed.** Six keyed calls with a number of 30 Mi digits made the managers write over 400 MiB, and could cost them their leader.

**Cause.** Texts were bounded, and numbers were not. The decoder's error quotes the number, and the log cut a refusal only as it applied it.

**Fix.** Numbers have the bound of texts, and every refusal is cut before it is proposed.

**Test.** `TestNoRefusalPutsALongTextIntoTheLog`.

**Cost.** None.
