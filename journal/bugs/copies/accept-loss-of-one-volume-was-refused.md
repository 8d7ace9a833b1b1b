# `accept-loss --volume` was refused while the server was offered for another volume

**Not a bug.** **Found by** an independent tester (a model), on real processes.

**How it showed.** After opposite restores, `status` offered one server for some volumes. To accept its copies of another volume, for which the other side was offered, was refused.

**Why it stays.** That is [the guard](advised-acceptance-took-empty-copies.md) against taking worse copies than `status` offers, and the runbook describes it.
If `--volume` lifted it, an operator who ran the printed command for one volume at a time would be given that server's empty or idle copies.
No choice is lost. Once the offered copies have been accepted, the same command works, and `use-aside` changes any volume to the other side.

**What changed.** The refusal now says to accept the offered copies first. `Planner.Stuck` lost an argument for a volume, which nothing used.

**Test.** `sim` `TestTheSideThatIsNotOfferedCanBeAcceptedAfterTheOneThatIs`.

**Cost.** None beyond the guard's own: a second command.
