# A server that is cloned together with a gateway serves beside its original

**Open.** `known/testdata/cloned-machine-with-gateway-diverges.py` shows it, and is marked as expected to fail.

**Found by** an independent tester (a model), on real processes. The last release has it too.

**How it shows.** A server with an only copy and a gateway are cut off together and run on. Clones of both are booted, as when a hypervisor restarts an isolated machine elsewhere.
The clone acknowledges a write, and a later read through the original gateway gives the old data. `status` shows nothing unavailable.

**Cause.** [A server's clone](clone-passed-for-a-reboot.md) waits until every gateway has heard of it. The gateway's clone answers for that gateway, though the earlier process runs on.

**Why it is not fixed.** Outside the cut, every disk and message is as if that machine had lost power and started again, and then the clones must serve.
Inside, every message is as if all other nodes had lost power, and then connected clients must go on. No fix was built. Each way out changes a promise:

| way out | price |
| --- | --- |
| Count a gateway's earlier process as ended only after a recorded stop, or an operator's word | Gateways need disks, and after a power cut nothing is served until somebody comes. |
| Serve only under a lease from the leader | Safety rests on clocks, and clients stop without a leader. |

To avoid it, have the hypervisor power a machine off before it starts another in its place.
