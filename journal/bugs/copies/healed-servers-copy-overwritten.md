# A returning server's last copy was overwritten before it could be set aside

**Found by** an independent tester (a model), on real processes.

**How it showed.** A server was cut off, and its unit rebuilt. Both current disks were lost, and an empty copy accepted. When the cut healed, the server became a move's target at once, and the empty copy overwrote the only one with the data.

**Cause.** A record names a server, and not its copy. Once the record named this one again, neither the log nor the server took its copy for a stray. Setting it aside had to win a race with the planner.

**The rule.** Each copy remembers the epoch of the last record that covered it, in the catalog (`server/origin.go`). If a new record shows a loss accepted since, and the copy is neither the primary's, current nor set aside,
it gets no replica. Nothing can then fill it, and no permission applies to it. The server asks the log to set it aside, which ends the move.

**Test.** `TestCopyFromBeforeAnAcceptedLossIsNotOverwritten`. Its cut-off case failed before; the stopped one passed.

**Cost.** The rule errs towards keeping. By reading, a copy is set aside again if it was discarded before its server heard of the accepted loss,
or if the server crashes within the catalog's 200 ms of starting to receive such a unit. The catalog and the wire have a new field. Speed was not measured.
