# An idle connection's goodbye failed its sibling's first write

**Found by** an independent tester (a model), with `nbdcopy` on a shared volume.

**How it showed.** The copy was hung up on at its first write, because an idle connection from its host had left since it opened.

**Cause.** A first write asks its siblings' gateways whether they have written meanwhile. A gateway gave no count for one that had ended, and no count is doubt.

**Fix.** A gateway keeps the final counts of its last 4,096 sharers. Putting the count in the goodbye would have needed a level, and the log forgets a connection at its goodbye.

**Test.** `TestAViewersGoodbyeFailsNoWriteToASharedVolume`.

**Cost.** Up to 128 KiB at each gateway.
