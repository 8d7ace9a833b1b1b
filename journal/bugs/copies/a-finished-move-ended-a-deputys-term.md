# A finished move ended a deputy's term

**Found by** two testers (models), on the programs as separate processes.

**How it showed.** A drain was moving a primary within its rack when the other copy went away. At the move's end the target wrote to one disk, though the deputy answered. One lost disk then took an acknowledged write.

**Cause.** The target became the only current copy. A deputy follows one primary, so the edit cleared it.

**Fix.** The leader pauses such a move in the entry that would have ended it, and from level 9 the log also refuses that end. If the absent copy's server is down, a move that replaces that copy takes its place. Otherwise the move goes on once the copy is back. See [the table of duties](../../design/one-table-of-duties.md) for the options.

**Tests.** `TestAMoveWithinARackDoesNotEndADeputysTerm` and `TestTheLogEndsNoMoveThatWouldEndADeputysTerm`.
