# Sector writes that began in an outage stopped the unit

**Found by** an independent tester (a model), on real processes. [The earlier fix](sector-writes-behind-a-failed-one-stopped-the-unit.md) had missed it.

**How it showed.** A block was bad, and its other copy away. The primary was paused for 20 s, and a client of `attach` began to write one sector of that block each second.
A minute after the primary's return, writes to sound blocks still took 14 s. With two sector writes a second, nearly all got `EIO`.

**Cause.** The write at the head of the line had under 2 s left when it was sent. It timed out within the gateway's turn, so it never heard that it must await a copy, and never stood aside. The next was as old.

**Fix.** When a write to part of a block times out, those in line that need the same block stand aside unsent, and read a byte of it first (`suspect`, in `gateway/aside.go`). The tester suggested this.

**Tests.** `TestSectorWritesThatBeginInAnOutageHoldUpNoOthersAfterIt` fails without the fix. `TestSectorWritesThatOutlastAnOutageLandInOrder` guards the order on a sound block, and passes with and without it.

**Cost.** After an outage that outlasts the deadline, such writes to a sound block each read a byte first, and identical ones may not be merged. One that is within a round trip of its deadline can fail for that. This was not measured.
