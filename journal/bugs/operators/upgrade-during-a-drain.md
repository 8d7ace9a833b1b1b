# An upgrade during a drain stopped it

**How it showed.** A cluster of 54d7575 was stopped half a second after a drain's move had ended, and upgraded. The drain then failed: two copies were set aside, as if they might have writes that no other had.

**Cause.** That release deleted a replaced copy a few seconds after its move, on the strength of the record leaving it out. Since b302a5a5 a server needs a permission in the log, and the old moves had recorded none.

**Fix.** When a log comes straight from such a release, its first new entry gives each move that the decisions still show its permission. It gives none if the unit has since been lost, accepted or restored, or is incomplete.
The primary still vets the unit before the copy goes. An upgrade from b302a5a5 never had the fault, and a rolling one restarts nodes as any reboot does.

**Not taken.** Pausing moves for 8 s before the stop avoids it, but is a note and no fix. Deleting every copy that the record leaves out is the rule that once erased only copies.

**Tests.** `TestAnUpgradeLetsTheCopiesGoThatEarlierMovesReplaced`. The same steps with the programs of 54d7575 and b302a5a5 now end with the server drained.
