# The tests that changed for the relief, checked

**The problem.** A fault test may be replaced only by one as strict. [The gate](never-fork.md), [the return through the log](returning-through-the-log.md) and [closed logs](closed-logs.md) changed many, as did other fixes of that time.

**The check.** The checker was a model that wrote none of the changes. It read each change to an existing test, story helper, transcript or model from e2fa41f6 to 0fa64516, and the testers' scripts that were adapted.
Commits ea42f4e5, 8aa8296a, 1512e1b9 and 55028b5d had been checked already. It ran only single tests, some with a planted bug, and no script. A reason that names no planted bug rests on reading.

## Still weaker at 0fa64516

| change | verdict | reason |
| --- | --- | --- |
| `fallBehind` forces a refill, and its old scene became `TestAReturnThroughTheLogEndsThoughWritersOutrunTheLink` | **Weaker** | In the same plain return a write may now wait 1.5 s, where the limit was 1 s. Its author measured 1.24 s, and has recorded that cost. |
| The same, for the story of a rebuild's share | **Weaker** | That a rebuild gets a quarter of a link that clients fill is now checked only for refills, and not for the usual return. |
| `TestNoClientStaysInformedAcrossARollbackOrARestore` | **Weaker** | Its reader now always asks, so no client is informed before the event, and `expectToAsk` cannot fail for the reason in its name. It needs an owner. |
| `.ci/replays` | **Weaker** | After one failure that was not traced, it dropped the hash of the turns, and the random simulations. It checks the test bed, not the product, and [the change is recorded](simulations-that-replay.md). |
| `TestAnyTwoOfTheCopiesAndTheDeputyServe` keeps confirmations in order, and excuses more | Order: right. Excuse: slightly weaker | Both share one ordered link, and the other seeded runs still reorder. But any dropped copy that has ever restarted and follows now counts as in doubt. The test is new, and its default seeds pass with either change undone. |

## Weaker, and then mended

| change | verdict | reason |
| --- | --- | --- |
| `testdata/surplus` was deleted, and the copies of `testdata/deputy` and `TestSeedsWithShortTerms` no longer forked | As strict since 7e942c98, but for the seeds | They also guarded the rule that a relief compares whole marks, and forks still arise. With `relief.go` comparing only heads, that transcript and those seeds failed at 55028b5d, the seeds with a lost write. With the gate, the transcripts and the seeded runs with deputies all passed. A new transcript now catches that bug in either of its two places. |
| `TestThrottledWritersDoNotWaitForALearnerThatHasGone` covered only refills | As strict since 3caeb4dc | `TestWritersDoNotWaitForAReturningCopyThatHasGone` has the same 150 ms for a return. |
| No change to `TestASnapshotWithAnUnansweredWriteStopsNothing`, `TestDiskThatWasStaleBeforeItWasDeclaredLostStopsNothing` and `TestARemovedServersLastDiskStopsNothingWithAnUnansweredWrite` | As strict since 6c4c5bf0 | The gate kept their primary from storing the write. With no term ever `Unbroken`, the first two failed before the gate, and passed with it. They now run with three copies too, and catch that bug again. |

No diff shows a story like those last three. They were found by searching for writes that begin behind a cut, so there may be others.

## As strict, or rightly changed

| change | verdict | reason |
| --- | --- | --- |
| `TestAPrimaryThatWakes...` use three copies | Rightly changed | With two, the gate takes the write back. Run so, the first fails only because the copy is caught up where a refill was expected. |
| Transcripts have another order of syncs, and other heads | Rightly changed | The primary stores later. No acknowledged write has gone from any. |
| `testdata/return` refills a copy after refusals, not after time-outs | Rightly changed | A refill after time-outs lost writes. A new scene has such a copy keep its head. |
| `TestMendModel` became `TestGateModel` | Rightly changed | Mending has gone. The new search has one more epoch, and six variants that must fail. |
| `mend_test.go` became `return_test.go` | As strict | The limits are the same, and bytes count at every server. |
| `TestAFormerPrimaryGivesOnly...`, and `...ThoughItsPartnerRestarted` | As strict | Three copies keep the old outcome, and two must do better. |
| `...StopsNothingAfterARelief` | Stricter | A `known.Bug` became a check. |
| `writeOnlyOn`, and the stories and two scripts of advice after a power cut | Rightly changed | The disks still differ by one write. One is now put back to get there, so in some of them the write was answered. The checks are the same. |
| Repairs from a deputy's log begin with an old disk, after 3 s | As strict | Without that, no refill would meet the rotten blocks. |
| Catch-ups across a rollback, or after a restart | Rightly changed | The old assertion stays without deputies. The old disk is now older than the log. |
| Two restores play with and without deputies | Stricter | The old loss stays without them. With them, the last write must be kept. |
| `ExpectNoLogs` allows 2.5 s | Rightly changed | A deputy now asks before it deletes. |
| `WithoutDeputies` in `TestUseAsideGoesBetweenThreeAges`, and `disk-lost` before two acceptances | Rightly changed | Each needed a loss that is now refused, and one checks that refusal. |
| `TestTheScrubReachesAUnitsEndThroughRestarts` finds its chunk | As strict | It breaks the same blocks, and fails if it finds none. |
| Readers of a volume with no owner must ask | Rightly changed | The promise changed, and a `known.Bug` became a check. The new mark, for a released owner, is on a new story. |
| Two stories of a release, and its transcript | Rightly changed | A release keeps more clients. The guest must still be kept out. |
| The tests of keys from the processor were deleted | Rightly changed | That code has gone, and `body_test.go` checks bodies, suites and draws. |
| `checkUnknownCells` was split | As strict | It has the same 6,000 seeds. The two that are marked lie beyond them. |
| `TestIdleUnitsAskAgainForADeputyThatWasLate` has four times the units, and two other new stories were rewritten | Stricter, by their authors' word | Each had passed without its fix. |
| The script of an unsent write sleeps 0.1 s | Rightly changed | It cannot wait to see the write on disk. But nothing now shows that the write reached the primary. |
| The script of an old declaration has no write under way | Rightly changed | The gate rules that write out. It now fails on any quarantined copy too. |
| The script of a late write runs on to level 9, and lets a client with two sockets reconnect | Rightly changed | The fix needs both. It shows nothing about level 8. |
| Scripts follow a new refusal (a full rack, a clone with no parent), turn deputies off for a loss, or allow a pending command | As strict | Each verdict is the same, or stricter. |

## A wrong guess

The first trial of the planted comparison used a commit in the middle of the gate's series as its baseline. Its tests failed there with no bug planted, so the trial was repeated at 55028b5d.
