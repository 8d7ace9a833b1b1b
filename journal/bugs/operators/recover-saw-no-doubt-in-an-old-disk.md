# `recover` saw no doubt in an old disk

**Found by** a tester (a model), on the programs as separate processes.

**How it showed.** The log had recorded `old-disk`, yet `recover` said that nothing showed an old or empty disk.

**Cause.** It asked only current copies, and that Join had dropped the server's.

**Fix.** Each such Join since the absent nodes were last heard is a doubt, or if nobody has heard them, since the managers restarted. Counting from the managers' restart alone would have held every disk that was ever replaced against `recover-after`.

**Tests.** `TestRecoverDoubtsADiskThatMissedAStart` and `TestRecoverHasNoDoubtOfADiskThatWasReplacedEarlier`.
