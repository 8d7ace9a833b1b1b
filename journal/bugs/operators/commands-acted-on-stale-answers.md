# Commands acted on stale answers

**Found by** an independent tester (a model), on real processes.

**How it showed.** With one manager behind and no leader, `volume release` and `empty-trash` exited 0 and did nothing, and `rollback` denied a snapshot that existed.
`snapshot schedule` saw no snapshots to lose, asked nothing, and destroyed them when a leader returned.

**Cause.** The client settled for a stale answer after 3 s, whoever asked. These commands search a list, so what the list lacked counted as absent.

**Fix.** A client takes only the leader's answer, unless it sets `AcceptStale`. The commands that only show things do, and so do the page, `managers backup` and `managers release`.
So a new command is strict by default. One that watches a drain waits for the next leader.

From level 7 `snapshot schedule` also sends the snapshots that its operator agreed to lose, since more may be taken while the question is open.
A drain took a silent server to have saved the blocks of the copies that were given up. It now waits.

**Test.** `TestOnlyCommandsThatChangeNothingTakeAStaleAnswer`, `TestWatchingOutlastsTheLeader`, `TestAScheduleDestroysOnlyWhatItsOperatorWasShown` and `TestADrainWaitsForASilentServerWhoseCopiesWereGivenUp`.

**Cost.** With no leader such a command fails after 15 s, where some answered wrongly after 3.

**Not chosen.** A trial made strictness an option, and chose it by the command's name. Every other user of the client would have stayed lax.
