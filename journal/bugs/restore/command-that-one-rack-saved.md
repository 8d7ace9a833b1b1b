# A command succeeded though only one rack had saved it

**Found by** an independent reviewer (a model), in the manual, and then shown in the simulation.

**How it showed.** With two of three racks off, a writer was taken off a list, and the command succeeded. The third rack and the managers were then lost. After the restore the volume served, and the writer was back.

**Cause.** The leader asked for catalogs in two racks, and made do with one.

**Fix.** The command is pending until two racks have it. It acts at once all the same, and a repeat succeeds when a second rack is back.

| option | outcome |
| --- | --- |
| Doubt every access list after a restore with `--gone` | The servers that were off cannot tell whether anything followed, so each such restore would close every volume. Not built. |
| Two racks in every cluster | In a cluster of two, every command would fail while a rack reboots. Not built. |
| **Two racks, unless only two have disks** | There every unit has a copy in the lost rack, so the restore serves nothing until an operator has accepted that loss. |

The first form held every command back, and so `accept-loss` failed in just the outage that it is for. The check from outside then found that a last copy could not be drained within its rack.
So one rack was made enough for the commands about lost copies, servers, settings and managers, for taking and deleting snapshots, and for `readmit`.
A restore without that rack then forgot settings, drains and switches, so those are now pending too (`TestARestoreKeepsASettingThatOnlyOneRackSaved`).
A drain or maintenance of that rack's own servers still succeeds: a restore without it has no such servers.

**Tests.** `TestACommandThatOnlyOneRackSavedIsPending` fails without the fix. `TestARestoreWithoutOneOfTwoRacksServesNothingUnasked` checks the exception. Two older tests expected a command to succeed with one rack, and were changed.

**Cost.** With one of three or more racks in reach, other commands exit 1 after their time-out. Two servers are asked, so a restore that gives up both can still lose a command of the last moment.
