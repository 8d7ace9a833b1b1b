# A stalled log stopped failover

Found by two independent testers (models), by filling the pipe that a process logged to.

Lines were written at once, some under the locks of a link or of the dispatcher, and the leader logged each decision before it answered.
So with one stalled log and one ordinary fault, clients got `EIO` or no answer at all, while `/healthz` said 200.

Moving each call out from under its lock would leave the next one to be found. Instead nothing waits for the log: `base/logqueue` takes each line into a bounded queue,
drops lines when that is full, and logs their number once the reader is back.

The tests are `TestNodesServeWhateverBecomesOfTheirLogs/stalled`, on real processes, and those of `logqueue`.

The cost: a process that is killed, or panics, loses the lines that were still queued, and an orderly stop waits up to a second for a stalled reader.

Another tester (a model) found a twin: `attach` printed "Serving" before it took clients, so one that started on a stalled pipe served nobody. It now prints that in the background (`TestAttachServesThoughItsOutputHasStalled`).
The same tester found that a node or `attach` that had failed waited to print its last line, so that nothing restarted it.
That line now gets a second, and is lost if the reader has not taken it by then (`TestAProcessThatHasFailedExitsThoughItsOutputHasStalled`). Operators' commands still wait, since a pager may hold their output.
