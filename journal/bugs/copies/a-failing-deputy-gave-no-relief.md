# A deputy with a full or read-only disk gave no relief

**Found by** an independent tester (a model), by reading.

**How it showed.** In a story, the deputy's disk filled or became read-only, and the primary died. The returning copy asked for ever.

**Cause.** The record of a relief took ordinary space, and logs were opened for writing even to be read.

**Fix.** The record may use the store's reserve, and logs are opened only to read. With a read-only disk the relief waits for `node disk-lost` of the primary: [relief at size](../../design/relief-at-size.md#a-disk-that-takes-no-write) says why.

**Tests:** `TestADeputyWhoseDiskIsFullGivesARelief` and `TestADeputyWhoseDiskIsReadOnlyGivesAReliefOnceThePrimaryIsGivenUp`.
