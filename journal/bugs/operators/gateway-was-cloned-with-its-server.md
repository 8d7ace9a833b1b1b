# A server that is cloned together with a gateway serves beside its original

**Open.** `known/testdata/cloned-machine-with-gateway-diverges.py` shows it, and is marked as expected to fail.

**Found by** an independent tester (a model), on real processes. The last release has it too.

**How it shows.** A server with an only copy and a gateway are cut off together and run on. Clones of both are booted, as when a hypervisor restarts an isolated machine elsewhere.
The clone acknowledges a write, and a later read through the original gateway gives the old data. `status` shows nothing unavailable.

**Cause.** [A server's clone](../copies/clone-passed-for-a-reboot.md) waits until every gateway has heard of it. The gateway's clone answers for that gateway, though the earlier process runs on.

**Why it cannot be closed.** Call the server and the gateway the island, and take two histories.

1. The island loses power, and starts again from its disks. Everybody else runs on. The unit must be served again with no operator, or a power cut of one machine would stop it for good.
2. The island is cut off, and runs on. Nothing else happens. Its connected clients must go on, since an outage of the managers looks the same from there.

Now cut the island off, and boot clones of its disks outside. The clones and all other nodes get exactly the disks and messages of the first history, so they acknowledge a write.
The island gets exactly those of the second, so it answers a read, and no message has told it of that write. Any rule that stops one of the two does so in its plain history too, where it gives `EIO` after an ordinary fault.

The argument allows any protocol, clocks included. It assumes only that a clone cannot tell itself from a reboot, and [what was tried for that](../copies/clone-passed-for-a-reboot.md) failed. No code was written for these ways out:

| way out | the history that it stops |
| --- | --- |
| Count a gateway's earlier process as ended only after a recorded stop, or an operator's word | The first: after a power cut nothing is served until somebody comes. |
| Serve only under a lease from the leader | The second: clients stop without a leader. Safety also rests on clocks. |
| Have an only copy confirm each request with most managers, or else with every gateway | The second, as soon as the cut leaves one gateway outside. It also fails if every gateway is cloned. |

To avoid it, have the hypervisor power a machine off before it starts another in its place.

**Cost.** None, as the product is unchanged.
