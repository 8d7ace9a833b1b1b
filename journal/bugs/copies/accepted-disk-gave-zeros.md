# `accept-loss` on another disk gave zeros for lost data

An independent tester (a model) suspected it by reading, and I then showed it on real processes.

A server had two disks: one with a whole copy, and one with the incomplete copy that had been accepted in its absence. The unit went back to the whole one, which was then its only current copy.
The other disk was put in and accepted. The log took the unit's word that it was complete, so lost blocks read as zeros.

The server now says whether its copy may be incomplete, and the log believes it when the unit is lost and has had a loss accepted before.
The test is `TestAnIncompleteCopyOnAnotherDiskIsAcceptedAsIncomplete`. The cost: if such a disk has lost its catalog, parts that were never written give `EIO`.
The command's list of risks does not say that this copy is incomplete; `status` does afterwards.
