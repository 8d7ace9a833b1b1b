# A second connection's goodbye made `attach` forget a guest

An independent tester (a model) restarted `attach` under an idle QEMU. Before its disk had reconnected, that QEMU opened the volume once more to look, and closed it. The volume was freed, another client wrote, and the disk then reconnected and overwrote that.

`attach` took any connection of a process for its return, and so that one's goodbye for the end of its cache. Now a return that has not written frees and forgets nothing, as for a plain client.

A process whose second connection does write and say goodbye, while its first has yet to return, is still forgotten. Counting its connections cannot help, since a return and a new use look alike, and keeping its token for life would leave a long-lived process read-only after any restart of `attach`.

The test is `TestAProcessThatReturnsOnlyToLookFreesNothing`. The cost is that an owner which reconnects, only reads, and quits leaves the volume owned, unless it opened with `/own`.
