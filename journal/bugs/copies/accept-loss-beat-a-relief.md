# `accept-loss` beat a relief

**How it showed.** On many machines, `status` offered `accept-loss` for units whose last writes a running deputy had. A story then gave the dropped copy a long log to take over a narrow port.
The command was granted meanwhile, whether the primary was down, declared lost or back on an empty disk. It ended the deputy's term, and acknowledged writes read as old data, though waiting would have lost none.

**The rule.** The leader asks the dropped copy whether it may still gain from the log. If so, or if it does not answer, no server's copy of that unit is listed or accepted. Stopping the deputy lifts the refusal.

| option | why not |
| --- | --- |
| Refuse whenever the record names a deputy that runs | A copy that is half filled, or a log that is damaged, gives no relief, and the unit would wait for ever. |
| Have the acceptance apply the log | The copy does that by itself already. |

**What is left.** Once a deputy is marked down and silent, its writes can be given up, as those of any absent disk can. `status` does not ask the copy, so it still prints the command.

**Test.** `TestAcceptLossDoesNotBeatARelief`.
