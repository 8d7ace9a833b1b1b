# A gateway's memory grew with every attach

**Found by** an independent tester (a model), on real processes.

**How it showed.** 32 workstations each wrote 64 MiB through `attach` to slow servers, and the gateway reached 1,969 MiB.

**Cause.** The 1 GiB is the NBD front end's, which forwarded pieces never pass. Links had a shared pool only on servers.

**Fix.** Workstations' connections share a pool of 128 MiB, by the rule that servers use: each may hold as much as is free, and always one piece.
A heartbeat would then wait behind the unread pieces, and a live owner would be fenced. So a workstation is told when its connection is held up, and makes those calls on its other lane.

**Tests.** `TestWorkstationsShareAGatewaysMemory`, `TestAnOwnerWhoseRequestsQueueAtAFullGatewayIsNotFenced`. On real processes the gateway now reaches 177 MiB.

**Cost.** A second connection for each workstation that a gateway holds up. Many busy workstations each have less under way; its effect on speed was not measured.

**What is left.** Each busy workstation may hold up to 1.5 MiB beyond the pool.
Two other gaps were closed later: [fenced gateways' pieces](fenced-gateways-and-memory.md), and [pieces with no route](pieces-with-no-route-fill-a-gateway.md).
