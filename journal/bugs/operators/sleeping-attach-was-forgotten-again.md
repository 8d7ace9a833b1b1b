# A sleeping `attach` was forgotten in three more ways

**Found by** an independent tester (a model), on real processes.

**How it showed.** A rollback went ahead under a sleeping reader: after another client was released, if its `attach` was of c42e6f0d, or after a second `attach` with its credential had come and gone.

**Cause.** In the [first fix](silent-attach-was-not-counted.md) every release forgot every reader, and a count that was never sent read as "closed".

**Fix.** A release forgets only those that it takes the volume from. With nobody to take it from, it forgets all. An `attach` that sends no count is judged by whether it last said that it was idle.

**Tests.** `TestReleasingAnOwnerForgetsNoOtherSilentAttach` and `TestAnAttachThatCountsNoOpeningsIsJudgedByItsLatestWord`.

**Cost.** A dead owner and a dead reader take two releases.

**What remains.** c42e6f0d calls itself idle if its clients may only read. And nothing tells a second `attach` from a reboot of the first (`TestASilentAttachOutlastsAnotherWithItsCredential`): remembering each process would have every crash block these commands for a week.
