# A write just before a goodbye was dropped

An independent tester (a model) sent a write and then `DISC` on a connection that owed a proof of life. The write was not stored, and the volume stayed owned. The proof took a socket that was shut down for sending for one that had gone.

That debt [no longer exists](seventh-early-byte.md). Its twin was a connection that had been fenced for nothing: it could not prove itself after its goodbye, and got `EPERM`. A goodbye now counts as proof that the writes before it are wanted.

The test is `TestAWriteBeforeAGoodbyeIsServedAfterANeedlessFence`. There is no known cost.
