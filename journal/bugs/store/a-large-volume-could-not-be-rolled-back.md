# A volume with many changed chunks could not be rolled back

**Found by** the model that mended [the rollback's stall](a-rollback-stalled-its-neighbours.md). The tester's script passed, but its output showed that the rollback had been refused: "servers did not answer".

**Cause.** The guard asks whether every unit has the snapshot. The only such question also counted each snapshot's bytes, over two million chunks, and got one second.

**Fix.** From level 7, guards ask a question that leaves the bytes out. At level 6 they wait five seconds.

**Test.** The script, in which the rollback now happens, and another volume's longest write takes 0.3 s. The simulation's rollbacks use the new question, but its clock does not count the processor's time, so no Go test fails without it.

**Cost.** A new call. `snapshot list` still counts the bytes, and for such a volume may say that servers did not answer.
