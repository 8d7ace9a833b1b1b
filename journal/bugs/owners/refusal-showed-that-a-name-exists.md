# A refusal showed that a volume's name exists

**Found by** an independent tester (a model), by reading the journal's own remainders.

**How it showed.** A missing volume gave "no such export", and a closed one "access denied", though the list of exports hid it.

**Cause.** The gateway passed on the reason that it had found.

**Fix.** Both give "no such export, or access denied", over NBD and iSCSI and in the look-up of `attach`.

**Test.** `sim` `TestARefusalDoesNotShowThatAVolumeExists`.

**Cost.** A user must ask an operator which it is.

**The other calls of `attach`** still told the two apart, because one that has lost its access must be able to say goodbye. But that needs only its effect, and not its answer.
A client that may not read the volume, and does not have it attached at that gateway, now gets the answer for a missing one (`gateway/disguise.go`). `TestAMadeUpCallDoesNotShowThatAVolumeExists` compares eight calls, but not how long they take.
So an `attach` that has lost its access gives `EIO` in place of `EPERM` once its gateway has restarted. It reads on when it is let in again (`TestAnAttachThatWasAnsweredAsAStrangerReadsOnOnceItIsLetIn`).
