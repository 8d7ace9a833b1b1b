# A replayed processor repeated keys

**Found by** a reviewer (a model), in the design's own list of what it gave up.

**How it would show.** A node is reverted with its memory, under a hypervisor that replays `RDRAND`. It seals another body under a key that it has used. Whoever recorded both can read and forge those bodies. No real hypervisor was tried.

**Cause.** [Bits from the processor](../../design/keys-from-the-processor.md) had replaced the pass that binds a key to its body.

**Fix.** The pass is back for every body, and the code for `RDRAND` is deleted. That design's last section has the cost.

**Test.** `TestOnlyItsBodyAndSuiteTellAKeyFromAnotherHistorys` gives two histories the same generator and clock. It fails if anything but the body tells their keys apart.
