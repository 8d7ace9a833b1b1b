# `attach` took either of two clusters

**Found by** reading, and then shown with two mock gateways on real sockets.

**Cause.** Gateways are trusted by their authority, which two clusters can share. `attach` kept to the cluster that it started in, but started in that of whichever listed gateway answered first. So each boot could mount another volume of the same name.

**Fix.** `cluster.toml` can name its cluster, and `attach` then names it from its first call on.

Released files have no such line, and must work.

| for those | result |
| --- | --- |
| Refuse them | No workstation would mount after the upgrade. |
| Remember the first cluster | The first choice is still chance, and the package's unit cannot write in `/etc`. |
| Wait for every gateway | One dead gateway would stop every mount. |
| **Ask every gateway for a second, and refuse if two clusters answer** | Chosen. It warns if some stay silent. |

**Test.** `node` `TestAttachNeverPicksOneOfTwoClusters`.

**Cost.** Without the line, each start makes one handshake with each gateway, and takes a second more if one is silent. Those links are closed again.

## When the other cluster's gateways are silent

Then the one that answered was taken. A gateway that is silent may be dead, or another cluster's.

| option | result |
| --- | --- |
| Have most of the listed gateways answer | The guide's two gateways would both have to be up for any mount. |
| Refuse if the cluster has never had some listed name | One mistyped name, harmless so far, would stop every workstation after the upgrade. |
| Compare addresses | Workstations may reach a gateway by a name, or through NAT. |
| **Refuse unless the cluster has had most of the listed names** | Chosen. One file then leads to one cluster at most, whichever gateways are up. |

On real processes, `attach` starts beside its own dead gateway, and refuses beside a silent one with a strange name.

**What remains.** Without the line, if both clusters have gateways of the listed names, and all those of the intended one are silent, the other is taken: the `attach` hears the same as if they were that other's.
Operators' commands do not check the line.
