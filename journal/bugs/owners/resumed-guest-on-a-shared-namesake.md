# A resumed guest vouched for itself on a shared namesake

An independent tester (a model) found this with random clients and a model of their caches. A guest was saved with no connection, and its volume was made again as a shared one. It was resumed under a new start, another client wrote, and the guest wrote from its old cache.

An outdated run is excused by a later run that is current. Here the later run was the same guest, and on a shared volume nothing outdated it.

[One rule](stale-writes-into-a-shared-namesake.md) now refuses it as it opens the volume, and that file has the cost. The test is `TestASharedNamesakeTakesNoRunOfTheOldVolumesGuest`.
