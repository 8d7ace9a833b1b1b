# A new primary waited 3 s for a process that had ended

Found by a developer (a model), in [rolling restarts](absent-manager-hid-a-write.md). With 2,056 units a writer waited about 3 s in a third of them, and with 16 never.

**The wrong guess** was that so many sessions are slow to open. Some forty kills and stops, with the server away for up to 0.2 s, showed nothing like it. The missing part was `maintenance on` just before.

**Cause.** That swaps the leads, and a new primary waits for the old one's last writes. If the old one has restarted, its answer that it knows no such session ends the wait.
But that answer was ignored once the log had told of the restart, since the session then counts as closed. The wait looked at the same session and took it for open.
With few units, all had gone on alone before the server was back. With many, the idle ones were [still in line](../overload/takeover-of-many-units.md).

**Fix.** Nobody waits for a process that the log has replaced. None of its writes would be taken.

**Tests.** `TestAQuickRestartInAHandoverHoldsUpNoWriter`, whose write took 2.7 s, and the last case of the transcript `handover`.
