# Two restores filled a server together

**Found by** a developer (a model), as the remainder of [an earlier fix](restore-filled-the-servers.md).

**How it showed.** Two restores each passed the check for space. Together they filled the servers, both stopped, and their unfinished volumes kept the servers full.

**Cause.** The check ran once, at the start. Any other writer could overtake it in the same way.

**Fix.** A restore counts what each unit has yet to gain, and compares that with the servers' reports every second. It stops once the rest no longer fits, or if it meets `ENOSPC`. If it made its volume in this run, it deletes that, as a refusal at the start does.
Of two restores, the one with more left stops first, and the other can then finish.

| option | what became of it |
| --- | --- |
| A reservation in the log | Not built. Only restores would heed it, since volumes are thin, and a killed restore would leave one behind. |
| Count other unfinished volumes at their full size | Not built. It would refuse thin volumes that are restored side by side after a disaster. |
| **Check again while writing** | Chosen. It covers every other writer too. |

**Cost.** One question to the managers each second. A restore that is stopped loses its progress.

**Limit.** Reports are about a second old. Two restores that miss by less than a second's writing still touch `ENOSPC`, until one has deleted its volume. A resumed restore keeps its volume, and says how to delete it.

**Test.** `TestARestoreStopsOnceAnotherHasTakenItsSpace`, on real processes.
