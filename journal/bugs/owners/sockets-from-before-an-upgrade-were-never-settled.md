# Sockets from before an upgrade were never settled

**Found by** a tester (a model), in 6 runs of 6.

**How it showed.** A process opened a shared volume on a socket at level 7. At level 8 it gave a write up there, and wrote the block through a second socket with another credential. The old write landed last. So did that of a tag which had opened both sockets at level 7.

**Cause.** A handshake settles which writers are one client. At level 7 it knew neither processes nor tags across certificates, and an `attach` can stay connected through any number of upgrades.

**Options.** Those attaches are released, so only the log can make them do anything.

| option | why not |
| --- | --- |
| Fence every such writer as the level rises, so that it registers again | A write in flight on a shared volume cannot always be repeated, so any mount could get `EIO` from an upgrade. |
| Ask the attaches to register again in their heartbeats' answers | An `attach` behind a paused gateway is the very one that matters, and hears nothing. |
| **Assume the worst of what was never listed, and fence only pairs** | Chosen. A host with one socket, which is nearly every host, notices nothing. |

**Fix.** From level 9, a socket that has listed no process may have any of its host's, so another socket's handshake asks it and fences it if it is silent. The rise to level 9 fences the writers that are both open already and may be one client (`owners/resettle.go`).

**Cost.** A process with two sockets open at `upgrade finish` loses a connection. Of two hosts that have shared a tag since level 7, the second to write is refused, as it would have been at its next reconnection.

**What remains.** An `attach` of ca46262b cannot order the writes of a process that has two sockets open at once.

**Tests.** `placement/resettle_test.go`. The tester's script passes too, with dae66154's attaches running from level 7 to level 9.
