# A saved guest on `attach`'s socket wrote into a shared namesake

An independent tester (a model) found this with random clients and a model of their caches. The guest was resumed before another client's first write to the new volume, and wrote after it.

A guest on a socket is vetted only in its handshake, when it was not yet outdated.

[One rule](stale-writes-into-a-shared-namesake.md) now makes it outdated by then, and that file has the cost. The test is `TestAGuestOnASocketIsSettledBeforeItWritesToASharedNamesake`.
