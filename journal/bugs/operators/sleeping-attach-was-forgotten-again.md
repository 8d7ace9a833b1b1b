# A sleeping `attach` was forgotten in three more ways

**Found by** an independent tester (a model), on real processes.

**How it showed.** A rollback went ahead under a sleeping reader: after another client was released, if its `attach` was of c42e6f0d, or after a second `attach` with its credential had come and gone.

**Cause.** In the [first fix](silent-attach-was-not-counted.md) every release forgot every reader, and a count that was never sent read as "closed".

**Fix.** A release forgets only those that it takes the volume from. With nobody to take it from, it forgets all. An `attach` that sends no count is judged by whether it last said that it was idle.

**Tests.** `TestReleasingAnOwnerForgetsNoOtherSilentAttach` and `TestAnAttachThatCountsNoOpeningsIsJudgedByItsLatestWord`.

**Cost.** A dead owner and a dead reader take two releases.

**A second `attach`** was still taken for a reboot of the first (`TestASilentAttachOutlastsAnotherWithItsCredential`). To remember each process would have had every crash block these commands.
So each now names its place: a hash of its host's name and the address that it serves. Only a later process in the same place ends it. One that is killed with a client, and returns at another address, takes a `volume release`.

**What remains.** c42e6f0d calls itself idle if its clients may only read.
