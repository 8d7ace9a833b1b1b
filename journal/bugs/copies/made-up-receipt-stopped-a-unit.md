# A workstation's made-up receipt stopped a unit

**Found by** reading, with the [passes](../owners/writing-under-anothers-generation.md). It needs a client of one's own, so it was shown only in the simulation.

**How it showed.** A barred workstation that was still among the writers sent a read with a receipt for writes that never were. The unit took its copies for old, and stopped.

**Cause.** Gateways took a writer's word for its receipts, in pieces and in heartbeats.

**Fix.** A gateway seals each receipt that it gives to a workstation, with a key that all gateways have from the log, and ignores one that comes back without its seal (`wire.ReceiptKey`).
Servers could seal them too, but gateways must check what they keep, and are trusted with all the data anyway.

**Test.** `sim` `TestAWorkstationsMadeUpReceiptStopsNothing`, and `TestASealFitsOneReceiptOfOneUnit`.

**Cost.** Eight bytes in each request and reply, and two SHA-256 hashes of 72 bytes at the gateway for each of an `attach`'s pieces. Not measured.
