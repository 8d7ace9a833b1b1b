# A process died when its log's reader went away

Found by two independent testers (models), by stopping and starting journald under the package's units.

Nothing showed until the next ordinary fault made a process log. It then died of `SIGPIPE`, which systemd takes for a clean exit, so nothing was restarted.
One cut link killed all three managers, each new leader in turn. On a workstation, `attach` died and took the mount with it.

Go raises `SIGPIPE` when a write to standard error finds no reader, unless the program has said otherwise. Nodes and `attach` now ignore it (`node.OpenLog`).
Other commands keep the default, so `causeway decisions | head` still ends quietly. Lines that have no reader are lost until the process is restarted.

The test is `TestNodesServeWhateverBecomesOfTheirLogs/closed`, on real processes. The fix costs nothing.
