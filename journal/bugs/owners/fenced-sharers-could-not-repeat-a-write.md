# A fenced write to a shared volume got EIO, though it had never landed

**Found by** independent testers (models), on real processes, in three forms: a write that [waited through a restore](../restore/first-write-to-a-shared-volume-after-a-restore.md), one that met [a look at its silent `attach`](look-at-a-silent-sharer.md), and the first after [a release or a brief loss of access](new-client-of-a-fenced-shared-socket.md).

**Cause.** A unit forgot the numbers of a writer that it fenced. Its refusal could not say whether an earlier attempt had landed, and a repeat could have undone another client's later write.

**Fix.** From level 7 a shared unit keeps those numbers, in the same step as the fence. A primary that refuses a write first orders the fence, and answers once every required copy has it. Nothing of that writer lands afterwards, so the answer is final.

| the table says | the client's write |
| --- | --- |
| It landed, with this mark | succeeds |
| None of its numbers landed | is repeated, if the log gives a new generation |
| Anything else | gets `EIO`, as before |

A plain connection that has been replaced gets no new generation, so a repeat cannot undo its own client's later write. An `attach`'s socket is never replaced, though, and behind a relay its client may have moved to another `attach` with the credential.
We had overlooked that, and `TestAFencedAttachRepeatsNothingOnASharedVolume` caught it. So the log keeps each such identity's last arrival, and nothing is repeated if another has come since, unless it left with no write (`TestAFencedWriteIsNotRepeatedAfterATwinHasWrittenAndLeft`).

**Tests.** `TestAWriteToASharedVolumeOutwaitsARestore`, `TestAWriteToASharedVolumeOutwaitsALookAtItsSilentAttach` and `TestAClientThatStaysThroughABriefLossOfAccessWritesOnToASharedVolume` were expected to fail, and now pass.
`TestOnlyAFencedWriteThatNeverLandedIsRepeatedOnASharedVolume` has one write of each kind, and a failover. `TestAWriteThatLandedOnASharedVolumeIsNotRepeatedAfterARestore` now demands success.

**What failed.** The first draft passed those stories, and had two bad faults. A fence that kept no numbers left the earlier ones in place, so a write that had landed was called new (`TestATableThatForgetsNeverGivesAWrongFate`).
And the index's reader refused the new item, so the store would have been called damaged (`TestFencedWritersNumbersOutlastARestartFromLevel7`).

**Cost.** Store format 5 has one more table for a shared unit, which each fence writes. A refusal waits for a sync. Other writes are as before.
A unit keeps the writers of its last fence, earlier ones up to 256 in all, and 32,768 numbers. A writer that it has forgotten gets `EIO`. So does one at level 6, and an unlanded write of an `attach` of c42e6f0d.

**Left.** The log does not see whether a writer that stays has written, so a look that stays open still costs an `EIO` (`TestAWriteToASharedVolumeOutwaitsALookThatStays`).
