# Fast reads filled the connection for heartbeats, and a live owner was fenced

**Found by** a developer (a model), by reading the gateway, and then shown in the simulation. It was not tried on real processes.

**How it showed.** An `attach` read at over 400 MiB a second when the servers turned slow, and other workstations filled its only gateway. A second client asked to write, and the owner was fenced though it was alive.
With three gateways that did not happen in our one run, since the heartbeats also go to a spare.

**Cause.** At a full gateway, heartbeats moved to the second connection. Fast reads take turns on that one too, and those that were sent before the gateway filled lay unread ahead of them.

**Fix.** Heartbeats to a full gateway have a lane that carries no pieces.

**Test.** `TestAnOwnerWhoseFastReadsFillAGatewayIsNotFenced` fails without the fix.

**Cost.** A third connection for a workstation that reads fast from a full gateway. The wire format has one more lane number.

**Not chosen.** Keeping an `attach`'s reads on one connection is simpler, but would slow every fast stream.
