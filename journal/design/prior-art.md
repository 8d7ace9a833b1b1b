# Prior art

A partial cut leaves two nodes unable to reach each other while others reach both. Production block stores mostly
classify *nodes* as up or down, so a cut between one client and one server has no name in them.

| system | what it watches | how it decides | what it does |
| --- | --- | --- | --- |
| Ceph [1] | Storage daemons ping each other every 6 s. | A daemon is down when two others, on different hosts, have missed it for 20 s. Clients' links are not an input. | Changes primaries, and moves data after 600 s. It stops marking daemons down below 30% up, and never marks a whole rack out by itself. |
| Vitastor [2] | Clients and daemons ping a connection that has been idle for 5 s. | No answer in 5 s ends that connection. | Dials the same daemon again every 5 s. |
| Longhorn [3] | Each volume's replicas. | A replica is healthy or failed. | Rebuilds a failed replica. A link that was only slow has been reported to cause that. |
| NIFTY [4], a layer under any system | Every node's links to its peers. | Is there a node that reaches both ends? | Detours packets through it, with Open vSwitch. The system above is not told. |

## Where Causeway differs

- **It watches the links that clients use.** Every gateway and server reports its whole row or column, so the managers
  see the shape of a fault and can blame a link, a server, a gateway, or nobody.
- **It detours first**, like NIFTY, but inside its own TLS links, after tens of milliseconds, with nothing to install.
  The cut is still reported and named, so that someone mends it.
- **Slow is not cut.** A link that delivers bytes blames nobody.
- **It can say that it does not know.** A many-to-many cut gets a hold, which fences and moves nothing.

From Ceph it takes the split between changing roles soon and moving data late, the brakes on mass reactions, and the
rule that a rack does not evacuate by itself. [Verdicts](../../docs/verdicts.md) compares the classifier with a Ceph-style count of
reporters, and [performance](../../docs/performance.md) has Ceph's throughput on the same machine.

## Sources

1. `doc/rados/configuration/mon-osd-interaction.rst` in github.com/ceph/ceph, at commit 0113c11e.
2. `docs/config/network.en.md` in github.com/vitalif/vitastor, at commit 0f80c87b.
3. Excerpts of "Replica Rebuilding" at longhorn.io/docs, and of report 2882 in github.com/longhorn/longhorn, since fixed.
4. `README.md` in github.com/UWASL/NIFTY, at commit 1c90ac7a.
