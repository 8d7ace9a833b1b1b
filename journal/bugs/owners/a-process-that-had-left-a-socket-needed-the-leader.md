# A process that had left a second socket needed the leader to write

**Found by** a tester (a model), in 4 runs of 4.

**How it showed.** A writer of a shared volume opened a second socket and left it. Five seconds later most managers died, and its writes got `EIO`.

**Cause.** A process on two sockets asks the other before each write, through the log. Only a write found out that it had left.

| option | why not |
| --- | --- |
| The socket that it leaves tells the other | That needs a new kind of question, which must come before that writer's own end, and is lost if that `attach` stops. |
| An idle socket asks as a write does | That fences a twin that is only silent for a while, and so closes a connection for no write. |
| **An idle socket peeks every 2 s, and fences nobody** | Chosen. |

**Cost.** Two entries in the log every 2 s, for each idle process that is on two sockets.

**What remains.** A process that is still on both needs the leader, since only the log says which sockets to ask (`TestAProcessOnTwoSocketsWritesWithNoLeader`).

**Tests.** `TestAProcessThatHasLeftASocketWritesWithNoLeader`, `TestAnIdleProcessKeepsASocketThatWasSilent`, and the tester's script.
