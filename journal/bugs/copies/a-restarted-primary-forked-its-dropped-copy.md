# A restarted primary forked its dropped copy

**Found by** the model of the gate, and by the seeded test of any two servers.

**How it showed.** A primary crashed within a few ms of a drop, or during a catch-up, and led again. When its disk was lost later, the other copy could not take the deputy's log, and `accept-loss` lost the writes since the drop.

**Cause.** The crash lost the only memory of the changes in which the two copies differed.

**Fix.** At those times [a restarted primary first meets that copy](../../design/a-restarted-primary-meets-its-dropped-copy.md).

**Tests:** `TestADroppedCopyRelievesAPrimaryThatRestartedBeforeItsLogBegan`, `replica/testdata/meeting`, `TestAPrimaryThatCrashedAsItsCopyReturnedTakesThatCopysWrites` and `TestGateModel`.
The first used to require that the primary go on while the copy was cut off. It now requires that the primary waits, goes on with its deputy after one answer, and is relieved with every write.
