# `upgrade finish` hung up on the other processes of two sockets

**Found by** a tester (a model), on 11 volumes of 11. It was never released.

**How it showed.** One process had only read a shared volume through two sockets. At `upgrade finish` the writers of both sockets got `EIO`, and were hung up on.

**Cause.** The rise to level 9 fenced both sockets if their lists shared a process, so that their handshakes would be settled again. The lists keep processes that have left, and a fence ends every connection of a socket.

| option | why not |
| --- | --- |
| Fence only sockets that have listed nothing | A socket from level 7 lists all its processes at any later handshake, and that settles only the new one. The late write would return. |
| Have `attach` doubt its processes when the level rises | The sockets at risk run an earlier release. |
| **The leader asks each socket about each such process first** | Chosen. An `attach` of dae66154 then has that process's next write ask the other socket. |

**Fix.** The command that raises the level carries the answers, and only a pair with a silent socket is fenced.

**Cost.** `upgrade finish` takes a second longer if there are such processes.

**Tests.** `TestAnUpgradeLeavesAProcessOnBothItsSockets`, `TestAnUpgradeFencesTwinsUnlessBothSocketsHaveAnswered`, and the tester's script.
