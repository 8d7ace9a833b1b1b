# A refusal showed that a volume's name exists

**Found by** an independent tester (a model), by reading the journal's own remainders.

**How it showed.** A missing volume gave "no such export", and a closed one "access denied", though the list of exports hid it.

**Cause.** The gateway passed on the reason that it had found.

**Fix.** Both give "no such export, or access denied", over NBD and iSCSI and in the look-up of `attach`.

**Test.** `sim` `TestARefusalDoesNotShowThatAVolumeExists`.

**Cost.** A user must ask an operator which it is.

**What remains.** The other calls of `attach` still tell the two apart, so a program that makes them up can: `TestAMadeUpCallDoesNotShowThatAVolumeExists`.
An `attach` that has lost its access must still say goodbye, and a gateway does not know who once had any.
