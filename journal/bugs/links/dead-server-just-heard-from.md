# `status` said that a dead server had just been heard from

**Found by** a developer (a model), in a run of the tests.

`TestStatusNamesTheCommandThatReleasesAWait` failed once on a busy machine: `status` offered `accept-loss`, and the command then said that no unit waits. 24 more runs passed, and the logs were not kept, so the cause below is inferred.

While a `down` server has a fresh report, no loss is offered, since the verdict outlasts a return. But a dead server's last report also stays fresh for a moment after its verdict.
So the offer could come, go and come again. Now a report that is older than the verdict counts only until the next is overdue.

Our first fix counted none that was older. A new leader can get a report before it first looks at the verdict, so it then let `accept-loss` through: `TestLossIsNotAcceptedOnceTheCurrentCopyIsBack` failed 8 runs of 30.

The test is `TestOnlyAServerThatIsBackIsSaidToHaveBeenHeardFrom`, which showed the false sentence every time. There is no cost.
