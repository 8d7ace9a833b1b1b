# Questions about a large volume held up the log

**Found by** an independent tester (a model), in a lab on four cores.

**How it showed.** 32 operators ran `volume show` on a volume of 75,000 units. A client's connection and first write took 17 to 19 s, or failed.

**Cause.** Each question took the state's read lock and then queued for the reports' lock, so the log waited for them all. Each listed every unit, though `show` prints none that is healthy. A slow one was asked again through the other two managers.

**Fix.** Questions queue before they take any lock that the log needs. Callers that wait with the same large question share one answer, but never one that was begun before they asked. `volume show` asks only for the units that it prints.

**What failed.** With the first two alone, the wait was still 10.3 s on three cores: 32 commands each decoded the whole list. With the third it was 3.5 s and 1.7 s. A profile then showed 60% of the leader's time in `usage`, which is now shared too.

**Tests.** `TestThoseWhoWaitShareALargeAnswerThatIsNoOlderThanTheirQuestion` and `TestOnlyUnitsInTroubleAreNotable` cover the parts. Only the tester's script shows the wait, since it takes a real clock.

**Cost.** A caller can wait for one answer before its own is begun.
