# A bad block was not taken from a slow server that had it

**Found by** an independent tester (a model), by reading the replication core.

**How it showed.** A server had been dropped as slow. A block rotted on the current copy, in a chunk that both had unchanged, and reads gave `EIO` until the slow server was quick again.

**Cause.** The primary asked a stale copy only for blocks listed as missing, assuming that it was either out of reach or being resynced. A slow one is neither.

**Fix.** The exception is gone: every former copy that is not down is asked for every bad block. Its answer counts only with a matching version or checksum, as before.

**Test.** `TestBadBlockIsTakenFromACopyThatWasDroppedAsSlow`, which fails without the fix.

**Cost.** If a stale copy is out of reach but not yet marked down, a read of a block that no current copy has is retried for 10 s before its `EIO`.
