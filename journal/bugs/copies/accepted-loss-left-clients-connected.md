# An accepted loss left its clients connected

**How it showed.** On real processes. A connection wrote a block, the only copy of that write was lost, and an operator accepted the stale copy.
The connection then read the older block with no error, and wrote on from a cache that had the lost write.

**Cause.** It was a choice: some acceptances lose nothing, so clients were left to carry on. But nothing can say which those are.

**Fix.** `accept-loss` does what `use-aside` does, in the same entry: it fences the volume, outdates its clients, and ends their connections' reads too.
It cannot refuse an open volume, since the clients hang on the unit that waits. So it also frees the volume. An owner that stayed would return by its token, as after a lost connection.

**The other commands.**

| command | why it shuts nobody out |
| --- | --- |
| `disk-lost`, `node remove`, `managers release` | They take nothing back unless a disk was put back. A connected client's gateway or `attach` then has a receipt that stops the unit, and only an acceptance ends that. To fence here would cost every workstation a remount after a power cut. |
| `finish-restore`, `volume recover` | A restore has fenced everybody, and a unit that may lack writes waits for an acceptance. |
| `give-up`, `discard-aside` | They change no byte that is served. |

**Cost.** A remount after each acceptance. After a restore the log does not know the volume's earlier clients, so plain clients need `volume release --no-bar` or `readmit` too.

**Tests.** `TestAnAcceptedLossShutsOutTheClientsThatSawIt` and `TestAnAcceptedLossShutsOutAnAttachThatIsCutOff`.
About twenty stories went on using a connection after an acceptance. Each now checks that it fails, and goes on with a new one.
The random faults' operator accepts a copy in one rare case, and its clients used to carry on. A first change stopped them beforehand, and skipped the later checks.
Now they stay connected, every block must be readable within the same 30 s, and new mounts then go through every check. `TestARunGoesOnAfterALateApprovalIsOverruled` forces that case.
It showed at once that waiting for the contenders' last requests used up the 30 s, so they give those up.
