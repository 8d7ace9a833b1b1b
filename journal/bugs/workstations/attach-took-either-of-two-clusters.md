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

**What remains.** Without the line, if all of the intended cluster's gateways are silent, the other is taken: the `attach` hears the same as if they were that other's. Operators' commands do not check the line.
