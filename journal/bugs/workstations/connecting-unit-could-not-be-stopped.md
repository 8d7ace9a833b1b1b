# `causeway-nbd@` could not be stopped while it waited for its gateway

Found by an independent tester (a model), by stopping the unit in a guest while the gateways were down.

The stop never ended. When a gateway came back, the stopping unit connected a device that nothing disconnected, and the unit could not start again.

The unit's stop signal is SIGCONT, which spares the process that carries TLS, and `nbd-device connect` ignored it. In 54d7575 systemd killed the script after 90 s.
That limit went when a disconnect began to wait out an outage.

`connect` now takes SIGCONT, SIGTERM and SIGINT as the order to stop. It ends nbd-client, and disconnects the device if nbd-client has just reported one.
The test is `TestAUnitThatIsStillConnectingCanBeStopped`, with a stand-in for nbd-client.

An `ExecStopPost` that disconnects was rejected: it would also run when the start fails because the other unit has the volume, and take that one's device away.

The cost: a unit that is stopped so shows as failed, until its next start.
A stop in the first or last instant of a start [was still lost](early-stop-of-a-unit-was-lost.md), until a later fix.
